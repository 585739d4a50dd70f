import js from "@eslint/js";
import globals from "globals";

const MARKUP_PROPERTIES = ["innerHTML", "outerHTML", "insertAdjacentHTML"];

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: { "no-restricted-properties": ["error", ...MARKUP_PROPERTIES.map((property) => ({ property }))] },
  },
  { files: ["web-tests/**"], languageOptions: { globals: globals.node } },
];
