// Access to the document. Users' text reaches it only as text nodes.

/**
 * Returns the first match of `selector` in `parent`. Throws unless it is an instance of `type`.
 * @template {HTMLElement} [T=HTMLElement]
 * @param {ParentNode} parent @param {string} selector @param {new () => T} [type]
 */
export function selectElement(parent, selector, type) {
  const element = parent.querySelector(selector);
  if (!(element instanceof (type ?? HTMLElement))) throw new TypeError(`${selector} is missing or has another type`);
  return /** @type {T} */ (element);
}

/**
 * @template {HTMLElement} [T=HTMLElement]
 * @param {string} id @param {new () => T} [type]
 */
export const getElement = (id, type) => selectElement(document, `#${id}`, type);

export function cloneTemplate(id) {
  return selectElement(document.importNode(getElement(id, HTMLTemplateElement).content, true), "*");
}

/** Avoids rewriting equal text, which would clear a selection and repeat an announcement. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/** Hides the element if `text` is empty. */
export function setOptionalText(id, text) {
  setText(getElement(id), text);
  getElement(id).hidden = !text;
}

export function formatCount(count, noun) {
  return `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;
}
