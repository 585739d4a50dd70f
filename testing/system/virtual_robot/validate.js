// Validates the JSON message on standard input with the version 3.0 schemas of vda-5050-lib.
// Usage: node validate.js SUBTOPIC
import { readFileSync } from "node:fs";
import { createRequire } from "node:module";
import process from "node:process";

const validators = createRequire(import.meta.url)("vda-5050-lib/common/vda-5050-validators-3.0.js");
const subtopic = process.argv[2];
const validateMessage = validators[`validate${subtopic[0].toUpperCase()}${subtopic.slice(1)}`];

if (!validateMessage(JSON.parse(readFileSync(0, "utf8")))) {
  throw new Error(`invalid ${subtopic} message: ${JSON.stringify(validateMessage.errors)}`);
}
