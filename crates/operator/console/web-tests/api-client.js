// An API client that checks every response against the OpenAPI document that the console serves.

import assert from "node:assert/strict";

import Ajv from "ajv/dist/2020.js";
import YAML from "yaml";

export async function createApiClient({ origin, token }) {
  const document = YAML.parse(await (await fetch(`${origin}/openapi.yaml`)).text());
  const validator = new Ajv({ strict: false, validateFormats: false });
  const compiledSchemas = new Map();
  return async function callApi(path, body) {
    const method = body ? "post" : "get";
    const headers = { Authorization: `Bearer ${token}`, "Content-Type": "application/json" };
    const response = await fetch(`${origin}/api/v1${path}`, { method, headers, body: JSON.stringify(body) });
    const result = await response.json();
    const template = Object.keys(document.paths).find((candidate) =>
      new RegExp(`^${candidate.replace(/{\w+}/, "[^/]+")}($|\\?)`).test(path),
    );
    const { responses } = document.paths[template][method];
    const declared = responses[response.status] ?? responses.default;
    const { content } = declared.$ref
      ? document.components.responses[declared.$ref.split("/").pop()]
      : declared;
    if (!compiledSchemas.has(content)) {
      const schema = { ...content["application/json"].schema, components: document.components };
      compiledSchemas.set(content, validator.compile(schema));
    }
    const validateResult = compiledSchemas.get(content);
    assert.ok(validateResult(result), `${method} ${path}: ${validator.errorsText(validateResult.errors)}`);
    return { status: response.status, result };
  };
}
