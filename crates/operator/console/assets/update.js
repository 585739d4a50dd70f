// Updates a page in place, so that a refresh keeps focus, input and scroll position.

const FOCUSABLE_SELECTOR = "a, button, input, select, textarea";

/** @type {WeakMap<Element, Node[]>} Each parent's children as rendered, before user interaction. */
const renderedChildren = new WeakMap();

/**
 * @param {Element} parent
 * @param {Node[]} children
 */
export function updateChildren(parent, children) {
  const [previousChildren, focusedElement] = [renderedChildren.get(parent), document.activeElement];
  renderedChildren.set(
    parent,
    children.map((child) => child.cloneNode(true)),
  );
  updateNodes(parent, previousChildren, children);
  if (focusedElement && !focusedElement.isConnected) {
    const controls = /** @type {HTMLElement[]} */ ([...parent.querySelectorAll(FOCUSABLE_SELECTOR)]);
    // The target of a link such as "Next page" changes with the data.
    const successor =
      controls.find((control) => control.isEqualNode(focusedElement)) ??
      controls.find((control) => control.matches("a") && control.textContent === focusedElement.textContent);
    // Without one, the next Tab continues from this part of the page.
    (successor ?? Object.assign(/** @type {HTMLElement} */ (parent), { tabIndex: -1 })).focus({
      preventScroll: true,
    });
  }
}

/**
 * @param {Element} parent
 * @param {Node[] | undefined} previousNodes
 * @param {Node[]} nodes
 */
function updateNodes(parent, previousNodes, nodes) {
  if (previousNodes?.length !== nodes.length) return parent.replaceChildren(...nodes);
  nodes.forEach((node, index) => {
    const [previous, current] = [previousNodes[index], parent.childNodes[index]];
    // A control can already show the new state. Replacing it could lose a click that has begun.
    if (previous.isEqualNode(node) || current?.isEqualNode(node)) return;
    // A button acts on the data that is shown around it, so both are replaced together.
    const canUpdateInPlace =
      current instanceof Element &&
      !current.matches("button, :has(button)") &&
      previous.cloneNode().isEqualNode(node.cloneNode());
    if (canUpdateInPlace) updateNodes(current, [...previous.childNodes], [...node.childNodes]);
    else current.replaceWith(node);
  });
}
