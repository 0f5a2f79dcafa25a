/** Builds elements. Strings become text nodes and attribute values, so users' text is never parsed as HTML. */

/** Stroked paths on a 24 x 24 grid. */
const ICON_PATHS = {
  microphone: "M9 6a3 3 0 0 1 6 0v5a3 3 0 0 1-6 0zM5.5 11a6.5 6.5 0 0 0 13 0M12 17.5V21",
  camera: "M3 8a2 2 0 0 1 2-2h9a2 2 0 0 1 2 2v8a2 2 0 0 1-2 2H5a2 2 0 0 1-2-2zM16 10.5l5-3v9l-5-3",
  hand: "M8 13V6a1.5 1.5 0 0 1 3 0v5V4a1.5 1.5 0 0 1 3 0v7V5.5a1.5 1.5 0 0 1 3 0V12 8.5a1.5 1.5 0 0 1 3 0V14a7 7 0 0 1-12.8 4l-3-4.5a1.5 1.5 0 0 1 2.4-1.8z",
  pen: "M4 20l1-4.5L16.5 4a2.4 2.4 0 0 1 3.5 3.5L8.5 19zM14.5 6l3.5 3.5",
  eraser: "M9 20l-5.5-5.5L14 4l7 7-9 9zM8.5 9.5l7 7M12 20h8",
  pointer: "M10 12a2 2 0 1 0 4 0 2 2 0 1 0-4 0M12 3v3M12 18v3M3 12h3M18 12h3",
  highlighter: "M8 13l8-9 4 4-9 8zM8 13l-3 4h5l1-1M4 21h16",
  line: "M5 19L19 5",
  arrow: "M5 19L19 5M11 5h8v8",
  ellipse: "M3 12a9 6.5 0 1 0 18 0 9 6.5 0 1 0-18 0",
  grid: "M4 9h16M4 15h16M9 4v16M15 4v16",
  thick: "M4 6h16M4 13h16v5H4zM4 15.5h16",
  undo: "M8 5L4 9l4 4M4 9h10.5a5.5 5.5 0 0 1 0 11H10",
  redo: "M16 5l4 4-4 4M20 9H9.5a5.5 5.5 0 0 0 0 11H14",
  trash: "M4 7h16M9.5 7V4h5v3M6 7l1 13h10l1-13",
  previous: "M14.5 6l-6 6 6 6",
  next: "M9.5 6l6 6-6 6",
  plus: "M12 5v14M5 12h14",
  minus: "M5 12h14",
  slides: "M6 3h8l5 5v13H6zM14 3v5h5M9.5 13h6M9.5 16.5h6",
  screen: "M3 5h18v12H3zM8 21h8M12 14V8.5M9.5 11l2.5-2.5 2.5 2.5",
  check: "M5 12.5l4.5 4.5L19 7.5",
  question: "M4 5h16v11h-9l-4.5 4v-4H4zM8 9h8M8 12.5h5",
  download: "M12 4v11M7.5 10.5L12 15l4.5-4.5M5 19.5h14",
  close: "M6 6l12 12M18 6L6 18",
  more: "M12 5.5v.5M12 11.75v.5M12 18v.5",
  people: "M6 8a3 3 0 1 0 6 0 3 3 0 1 0-6 0M3 19a6 5 0 0 1 12 0M16 5.2a3 3 0 0 1 0 5.6M18 14.6a5 5 0 0 1 3 4.4",
  sound: "M4 10v4h3l5 4V6l-5 4zM15.5 9a4 4 0 0 1 0 6M18 6.5a8 8 0 0 1 0 11",
  saver: "M12 3c4 4.5 6 7.5 6 11a6 6 0 0 1-12 0c0-3.5 2-6.5 6-11zM9.5 14.5A2.5 2.5 0 0 0 12 17",
  gauge: "M4.5 18a9 9 0 1 1 15 0M12 14l4-5",
  expand: "M4 9V4h5M15 4h5v5M20 15v5h-5M9 20H4v-5",
  leave: "M10 4H5v16h5M10 12h10M16 8l4 4-4 4",
  clock: "M3.5 12a8.5 8.5 0 1 0 17 0 8.5 8.5 0 1 0-17 0M12 7.5V12l3 2",
  settings: "M4 7h9M17 7h3M4 17h3M11 17h9M15 4.5v5M9 14.5v5",
  board: "M3 4h18v12H3zM8 21l2-5M16 21l-2-5M7 12l3-3 3 2 4-3",
};

export type IconName = keyof typeof ICON_PATHS;

export function createElement<Tag extends keyof HTMLElementTagNameMap>(
  tag: Tag,
  attributes: Record<string, string> = {},
  ...children: (Node | string)[]
): HTMLElementTagNameMap[Tag] {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

/** Returns a decorative icon. Its second path strikes it through, where the style sheet shows that. */
export function createIcon(name: IconName): SVGElement {
  const namespace = "http://www.w3.org/2000/svg";
  const icon = document.createElementNS(namespace, "svg");
  icon.setAttribute("viewBox", "0 0 24 24");
  icon.setAttribute("aria-hidden", "true");
  icon.setAttribute("class", `icon icon-${name}`);
  for (const data of [ICON_PATHS[name], "M4 3l17 18"]) {
    icon.appendChild(document.createElementNS(namespace, "path")).setAttribute("d", data);
  }
  return icon;
}

/** Returns the academy's logo, if the cluster file names one. It hides itself if it fails to load. */
export function createBrandLogo(): HTMLElement | undefined {
  const src = document.documentElement.dataset.logo;
  if (src === undefined) return undefined;
  const logo = createElement("img", { class: "brand-logo", alt: "", src });
  logo.onerror = () => logo.style.setProperty("visibility", "hidden");
  return logo;
}

export function createButton(
  className: string,
  label: string,
  handleClick: () => void,
  icon?: IconName,
): HTMLButtonElement {
  const button = createElement("button", { type: "button", class: className }, createElement("span", {}, label));
  if (icon !== undefined) button.prepend(createIcon(icon));
  button.onclick = handleClick;
  return button;
}

/** Returns a button whose label is only a tooltip and its accessible name. */
export function createIconButton(icon: IconName, label: string, handleClick: () => void): HTMLButtonElement {
  const button = createElement("button", { type: "button", class: "icon-button" }, createIcon(icon));
  setLabel(button, label);
  button.onclick = handleClick;
  return button;
}

export function setLabel(element: HTMLElement, label: string): void {
  element.title = label;
  element.setAttribute("aria-label", label);
}

export function setPressed(button: HTMLElement, isPressed: boolean): void {
  button.setAttribute("aria-pressed", String(isPressed));
}

/** Leaves equal text alone, because a screen reader announces each change of a live region. */
export function setText(element: Element, text: string): void {
  if (element.textContent !== text) element.textContent = text;
}

export function setButtonText(button: HTMLButtonElement, text: string): void {
  setText(button.lastElementChild as Element, text);
}

let screenController: AbortController | undefined;

/** Replaces the page's content, and returns a signal that aborts when the next screen replaces this one. */
export function showScreen(...elements: HTMLElement[]): AbortSignal {
  screenController?.abort();
  screenController = new AbortController();
  document.body.textContent = "";
  document.body.append(...elements);
  return screenController.signal;
}
