// Element construction. Strings always become text nodes, so no name or comment is ever markup.

const svgTags = new Set(["svg", "rect", "line", "path", "circle", "text", "title"]);

/**
 * An attribute that is false, null or undefined is omitted; one named on... is an event handler.
 * @param {string} tag
 * @param {Record<string, any>} attributes
 * @param {(Child | Child[])[]} children
 * @returns {any}
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = svgTags.has(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) {
      Object.assign(element, { [name]: value });
    } else if (value !== false && value != null) {
      element.setAttribute(name, value === true ? "" : value);
    }
  }
  element.append(...convertToNodes(children.flat()));
  return element;
}

/** @param {Child[]} children */
export function convertToNodes(children) {
  return children
    .filter((child) => child !== false && child != null)
    .map((child) => (child instanceof Node ? child : new Text(String(child))));
}

/**
 * Makes parent's children equal to the given ones. It keeps the existing nodes where it can, so
 * that a refresh disturbs no focus, scroll position or click in progress.
 * @param {Element} parent
 * @param {Child[]} children
 */
export function updateChildren(parent, children) {
  const nodes = convertToNodes(children);
  const existing = [...parent.childNodes];
  nodes.forEach((node, index) => {
    const current = existing[index];
    if (!current) {
      parent.append(node);
    } else if (current.nodeName !== node.nodeName) {
      current.replaceWith(node);
    } else if (current instanceof Element && node instanceof Element) {
      updateElement(current, node);
    } else if (current.nodeValue !== node.nodeValue) {
      current.nodeValue = node.nodeValue;
    }
  });
  existing.slice(nodes.length).forEach((node) => node.remove());
}

/** @param {Element} current @param {Element} expected */
function updateElement(current, expected) {
  for (const name of new Set([...current.getAttributeNames(), ...expected.getAttributeNames()])) {
    // After its creation, only the user opens or closes a list.
    if (name === "open" && current instanceof HTMLDetailsElement) {
      continue;
    }
    const value = expected.getAttribute(name);
    if (value === null) {
      current.removeAttribute(name);
    } else if (value !== current.getAttribute(name)) {
      current.setAttribute(name, value);
    }
  }
  if (current instanceof HTMLButtonElement && expected instanceof HTMLButtonElement) {
    current.onclick = expected.onclick;
  }
  updateChildren(current, [...expected.childNodes]);
}
