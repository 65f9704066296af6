// Everything is built from nodes, never from markup, so that names stay text.

/** @typedef {Record<string, string | number>} Attributes */
/** @typedef {Node | string} Child */

/** @type {(element: Element, attributes: Attributes, children: Child[]) => Element} */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => Element} */
export const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

/** @type {(tag: string, attributes?: Attributes, ...children: Child[]) => Element} */
export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

/** @type {(id: string) => HTMLElement} */
export const part = (id) => /** @type {HTMLElement} */ (document.getElementById(id));

/**
 * Leaves a part alone if it would look the same, or a link could be replaced in the middle of a click.
 * @type {(id: string, children: Element[]) => void}
 */
export function draw(id, children) {
  const shown = part(id).children;
  if (children.length !== shown.length || children.some((child, i) => !child.isEqualNode(shown[i]))) part(id).replaceChildren(...children);
}

/** @type {(slot: number, text?: string) => Element} */
export const slotLink = (slot, text = String(slot)) => html("a", { href: `slots/${slot}` }, text);

/** @type {(headings: string[], rows: Child[][]) => Element} */
export const table = (headings, rows) =>
  html("table", {},
    html("tr", {}, ...headings.map((heading) => html("th", {}, heading))),
    ...rows.map((cells) => html("tr", {}, ...cells.map((cell) => html("td", {}, cell)))));

/** @type {(text: string) => Element} */
export const note = (text) => html("p", { class: "note" }, text);

/** @type {(hash: string) => Element} */
export const shortHash = (hash) => html("code", {}, `${hash.slice(0, 10)}…${hash.slice(-4)}`);

/** @type {(value: number) => string} */
export const ether = (value) => `${value.toPrecision(4)} ETH`;

/** @type {(ms: ?number) => string} */
export function span(ms) {
  if (ms === null) return "never";
  /** @type {[number, string][]} */
  const units = [[86_400_000, "days"], [3_600_000, "h"], [60_000, "min"], [1000, "s"]];
  const [size, unit] = units.find(([size]) => ms >= 2 * size) ?? [1, "ms"];
  return `${Math.round(ms / size)} ${unit}`;
}
