// Elements and formats. Names and reasons enter the page only as text nodes.

export const SECOND = 1e6;
export const PROTOCOL_COLOURS = {
  pbft: "#2563c9", zyzzyva: "#b8500f", sbft: "#137a44",
  cheapbft: "#7a45b5", prime: "#b52d68", hotstuff2: "#0d7580", leaderless: "#6b6b12",
};

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) =>
  fillElement(document.createElement(tag), attributes, children);
export const createShape = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Changes only the nodes that differ, so that selected text stays selected.
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const node = parent.childNodes[index];
    if (node?.nodeName !== child.nodeName) {
      node ? node.replaceWith(child) : parent.append(child);
    } else if (node instanceof Text) {
      if (node.data !== child.data) node.data = child.data;
    } else {
      for (const name of node.getAttributeNames()) if (!child.hasAttribute(name)) node.removeAttribute(name);
      for (const { name, value } of child.attributes) node.setAttribute(name, value);
      patchChildren(node, [...child.childNodes]);
    }
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

export const replaceContent = (id, ...children) =>
  patchChildren(document.getElementById(id), [...createElement("div", {}, ...children).childNodes]);

export const formatNumber = (value) => value.toLocaleString("en-US", { maximumFractionDigits: value < 10 ? 1 : 0 });
export const formatOffset = (value) => value.toLocaleString("en-US", { maximumFractionDigits: 1, signDisplay: "exceptZero" });
export const formatDuration = (micros) =>
  micros == null ? "–" : `${(micros / 1000).toFixed(micros < 10000 ? 1 : 0)} ms`;
export const formatTime = (micros) => `${new Date(micros / 1000).toISOString().slice(0, 19).replace("T", " ")} UTC`;
export const createProtocolLabel = (protocol) =>
  createElement("span", { class: "protocol", style: `background:${PROTOCOL_COLOURS[protocol]}` }, protocol);

// Each column is [heading, class, function from a row and its index to the cell's content].
export function renderTable(id, columns, rows, emptyText) {
  if (rows.length === 0) {
    return replaceContent(id, createElement("caption", { class: "empty" }, emptyText));
  }
  const headings = columns.map(([heading, name]) => createElement("th", { class: name }, heading));
  const createRow = (row, index) => createElement("tr", {}, ...columns.map(([heading, name, getContent]) =>
    createElement("td", { class: name, "data-heading": heading }, ...[getContent(row, index)].flat())));
  replaceContent(id, createElement("tr", {}, ...headings), ...rows.map(createRow));
}
