// Opens a page in Chromium, waits until each selector matches, and saves a screenshot.
// It fails if the page logs an error or asks another origin for anything.
//
//   node visit.js CHROMIUM URL SCREENSHOT.png SELECTOR...

import { chromium } from "playwright-core";

const [executablePath, url, screenshot, ...selectors] = process.argv.slice(2);
const browser = await chromium.launch({
  executablePath,
  args: ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
});
/** @type {string[]} */
const problems = [];
try {
  const page = await browser.newPage({ viewport: { width: 1400, height: 900 } });
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => ["error", "warning"].includes(message.type()) && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(`asked for ${request.url()}`));
  await page.goto(url);
  for (const selector of selectors) await page.waitForSelector(selector, { state: "attached", timeout: 90_000 });
  await page.screenshot({ path: screenshot, fullPage: true });
} finally {
  await browser.close();
  for (const problem of problems) console.error(problem);
}
process.exitCode = problems.length === 0 ? 0 : 1;
