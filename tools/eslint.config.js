// The paths are relative to the repository's root, from which package.json runs ESLint.

import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  { rules: { eqeqeq: ["error", "smart"], "no-eval": "error", "no-var": "error", "prefer-const": "error" } },
  { files: ["{contracts,examples,tools}/**/*.js"], languageOptions: { globals: globals.nodeBuiltin } },
  { files: ["reproductions/**/*.js"], languageOptions: { sourceType: "commonjs", globals: globals.node } },
  { files: ["internal/node/dashboard/**/*.js"], languageOptions: { globals: globals.browser } },
];
