/** The buttons that select what a drag on the board does. */

import { createElement, createIconButton, setLabel, setPressed } from "../ui/dom";
import { getString } from "../ui/strings";
import type { BoardPen, Tool } from "./pen";
import { formatColor } from "./view";

const COLORS = { black: 0x1b2430, blue: 0x1d5fd6, red: 0xd62839, green: 0x14874e, orange: 0xe07b00 };
const THIN_WIDTH = 4;
const THICK_WIDTH = 10;
/** Selecting a color keeps these tools, and replaces any other with the pen. */
const COLORED_TOOLS: Tool[] = ["line", "arrow", "ellipse"];

/** Returns the buttons of the writing tools, of the colors, and of the further tools. */
export function createToolButtons(pen: BoardPen): Record<"writing" | "colors" | "further", HTMLElement[]> {
  const { style, overlay } = pen;
  const [toolButtons, swatches] = [new Map<HTMLElement, Tool>(), new Map<HTMLElement, number>()];
  const selectStyle = (change: Partial<typeof style>) => {
    Object.assign(style, change);
    overlay.canvas.dataset.tool = style.tool;
    for (const [button, tool] of toolButtons) setPressed(button, tool === style.tool);
    for (const [button, color] of swatches) setPressed(button, color === style.color);
    setPressed(thickButton, style.width === THICK_WIDTH);
  };
  const createToolButton = (tool: Tool) => {
    const button = createIconButton(tool === "scroll" ? "hand" : tool, getString(`board.${tool}`), () =>
      selectStyle({ tool }),
    );
    button.id = `${tool}-tool`;
    // A teacher who has put the stylus away selects the pen with a finger.
    button.onpointerdown = ({ pointerType }) => {
      if (tool === "pen" && pointerType === "touch") pen.updateStylus({ ignoresTouch: false });
    };
    toolButtons.set(button, tool);
    return button;
  };
  const thickButton = createIconButton("thick", getString("board.thick"), () =>
    selectStyle({ width: style.width === THIN_WIDTH ? THICK_WIDTH : THIN_WIDTH }),
  );
  for (const [name, color] of Object.entries(COLORS)) {
    const button = createElement("button", { type: "button", class: "swatch" });
    setLabel(button, getString(`color.${name as keyof typeof COLORS}`));
    button.style.setProperty("--color", formatColor(color));
    button.onclick = () => selectStyle({ color, tool: COLORED_TOOLS.includes(style.tool) ? style.tool : "pen" });
    swatches.set(button, color);
  }
  const writing = [...(["pen", "eraser", "scroll"] as const).map(createToolButton), thickButton];
  const further = (["pointer", "highlighter", ...COLORED_TOOLS] as const).map(createToolButton);
  selectStyle({ tool: "pen", color: COLORS.black, width: THIN_WIDTH });
  return { writing, colors: [...swatches.keys()], further };
}
