// Makes and updates the page's elements. Whatever they are given becomes text, never markup.

export function element(tag, { data, ...properties }, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  Object.assign(made.dataset, data);
  made.append(...children);
  return made;
}

// A row is known by the text of its first cell.
export function rows(heading, body) {
  const row = (cells) => element("tr", { data: { key: cells[0].textContent } }, ...cells);
  return [
    element("tr", {}, ...heading.map((title) => element("th", {}, title))),
    ...body.map((cells) => row(cells.map((cell, i) => element("td", { data: { column: heading[i] } }, cell)))),
  ];
}

function update(node, fresh) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== fresh.data) node.data = fresh.data;
    return;
  }
  for (const name of node.getAttributeNames()) if (!fresh.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  fill(node, [...fresh.childNodes]);
}

// Changes what is there, so that the focus, a selection and a click that is under way all last.
export function fill(parent, children) {
  const kind = (node) => `${node.nodeName} ${node.dataset?.key}`;
  const spare = new Map();
  for (const node of parent.childNodes) spare.set(kind(node), [...(spare.get(kind(node)) ?? []), node]);
  const nodes = children.map((fresh) => {
    const kept = spare.get(kind(fresh))?.shift();
    if (kept && !kept.isEqualNode(fresh)) update(kept, fresh);
    return kept ?? fresh;
  });
  for (const node of [...spare.values()].flat()) node.remove();
  const focused = document.activeElement;
  nodes.forEach((node, i) => {
    if (parent.childNodes[i] !== node) parent.insertBefore(node, parent.childNodes[i] ?? null);
  });
  if (focused !== document.activeElement) focused.focus({ preventScroll: true });
}
