// Takes some steps through a site in Chromium, on a desktop's screen and on a phone's. A step is a selector to
// wait for, `steady=SELECTOR` for one that must then stay, or `click=SELECTOR`.
// Before each click and at the end it saves a screenshot, and checks that the page can be read.
// It also fails if the page logs an error that no step `logs=TEXT` names, or asks another origin for anything.
//
//   node visit.js CHROMIUM URL FOLDER STEP...

import { chromium } from "playwright-core";

const [executablePath, url, folder, ...orders] = process.argv.slice(2);
const steps = orders.filter((order) => !order.startsWith("logs="));
const STEADY_MS = 6000;
const screens = {
  desktop: { viewport: { width: 1400, height: 900 } },
  phone: { viewport: { width: 360, height: 740 }, isMobile: true, deviceScaleFactor: 2 },
};
/** @type {string[]} */
const problems = [];

/**
 * Runs in the page. Sizes are as drawn, after any scaling of a chart or of the whole page.
 * @type {(screenWidth: number) => string[]}
 */
function illegible(screenWidth) {
  const SMALLEST_PX = 11;
  const { scrollWidth } = document.documentElement;
  const found = scrollWidth > screenWidth ? [`the page is ${scrollWidth} px wide`] : [];
  const texts = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT);
  while (texts.nextNode()) {
    const text = texts.currentNode.textContent?.trim();
    const element = texts.currentNode.parentElement;
    if (!text || !element?.checkVisibility()) continue;
    const scale = element instanceof SVGGraphicsElement ? element.getScreenCTM()?.a ?? 1 : 1;
    const size = parseFloat(getComputedStyle(element).fontSize) * scale;
    if (size < SMALLEST_PX) found.push(`"${text}" is ${size.toFixed(1)} px high`);
    const range = document.createRange();
    range.selectNode(texts.currentNode);
    if (/^\S{1,12}$/.test(text) && range.getClientRects().length > 1) found.push(`"${text}" is broken across lines`);
  }
  const labels = [...document.querySelectorAll("#map text")].filter((label) => label.textContent);
  labels.forEach((label, i) => {
    const box = label.getBoundingClientRect();
    const disc = label.parentElement?.querySelector(":scope > circle")?.getBoundingClientRect();
    if (disc && box.width > disc.width) found.push(`"${label.textContent}" is wider than its disc`);
    for (const other of labels.slice(0, i).filter((other) => !disc || other.parentElement !== label.parentElement)) {
      const { left, right, top, bottom } = other.getBoundingClientRect();
      if (left < box.right && box.left < right && top < box.bottom && box.top < bottom) found.push(`"${label.textContent}" overlaps "${other.textContent}"`);
    }
  });
  return found;
}

/** @type {(page: import("playwright-core").Page, screen: string, width: number) => Promise<void>} */
async function visit(page, screen, width) {
  page.setDefaultTimeout(90_000);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => ["error", "warning"].includes(message.type()) && !orders.includes(`logs=${message.text()}`) && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(`asked for ${request.url()}`));
  let shots = 0;
  const inspect = async () => {
    await page.screenshot({ path: `${folder}/${screen}-${++shots}.png`, fullPage: true });
    for (const fault of await page.evaluate(illegible, width)) problems.push(`${page.url()} on a ${screen}: ${fault}`);
  };
  await page.goto(url);
  for (const step of steps) {
    if (step.startsWith("click=")) {
      await inspect();
      await page.click(step.slice("click=".length));
    } else if (step.startsWith("steady=")) {
      const selector = step.slice("steady=".length);
      await page.waitForSelector(selector, { state: "attached" });
      await page.waitForSelector(selector, { state: "detached", timeout: STEADY_MS }).then(() => problems.push(`${selector} did not stay`), () => {});
    } else {
      await page.waitForSelector(step, { state: "attached" });
    }
  }
  await inspect();
}

const browser = await chromium.launch({
  executablePath,
  args: ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
});
try {
  await Promise.all(Object.entries(screens).map(async ([screen, options]) => visit(await browser.newPage(options), screen, options.viewport.width)));
} finally {
  await browser.close();
  for (const problem of problems) console.error(problem);
}
process.exitCode = problems.length === 0 ? 0 : 1;
