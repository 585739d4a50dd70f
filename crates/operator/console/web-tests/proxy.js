// Runs Caddy and oauth2-proxy with the files in deploy/console, and a mock identity provider.

import { execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { join, resolve } from "node:path";
import { parseEnv } from "node:util";

import { OAuth2Server } from "oauth2-mock-server";

import { stopProcess } from "./cluster.js";

const CONFIG_DIRECTORY = resolve("../../../deploy/console");
const CADDY_FILE = join(CONFIG_DIRECTORY, "Caddyfile");
/** Keeps Caddy on loopback, and away from certificate authorities and the system's trust store. */
const CADDY_OPTIONS = [
  "auto_https disable_redirects",
  "default_bind 127.0.0.1",
  "local_certs",
  "skip_install_trust",
  "log {\nlevel ERROR\n}",
];
const STANDARD_SCOPES = ["openid", "email", "profile", "offline_access"];
const TOKEN_LIFETIME_S = 20;

export function adaptCaddyFile() {
  return JSON.parse(execFileSync("caddy", ["adapt", "--config", CADDY_FILE], { encoding: "utf8" }));
}

/** Returns the variables of sockets.env, with the sockets in `directory`. */
export function readSocketVariables(directory) {
  const text = readFileSync(join(CONFIG_DIRECTORY, "sockets.env"), "utf8");
  return parseEnv(text.replaceAll("/run/qlease-console", directory));
}

export async function findFreeAddress() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

/** The provider signs every browser in as `account.email`, and issues no token if `account.isDisabled`. Returns functions that stop it, or all three. */
export async function startProxy({ directory, publicUrl, tokenFile, account }) {
  const provider = new OAuth2Server();
  await provider.issuer.keys.generate("RS256");
  provider.service.on("beforeTokenSigning", ({ payload }) =>
    Object.assign(payload, {
      aud: "qlease-console",
      jti: randomBytes(16).toString("hex"),
      email: account.email,
      email_verified: true,
      groups: ["shift-leads"],
      exp: payload.iat + (account.tokenLifetimeS ?? TOKEN_LIFETIME_S),
    }),
  );
  let isRefreshAllowed = false;
  const [accessTokens, refreshTokens] = [new Set(), new Set()];
  provider.service.on("beforeResponse", (response, request) => {
    // Like Auth0, the provider rotates refresh tokens, and ends the session if one is used twice.
    const isRefresh = request.body.grant_type === "refresh_token";
    if (isRefresh) account.refreshCount++;
    if (isRefresh && !refreshTokens.delete(request.body.refresh_token)) {
      account.reuseCount++;
      accessTokens.clear();
      return Object.assign(response, { statusCode: 400, body: { error: "invalid_grant" } });
    }
    if (!account.isDisabled) refreshTokens.add(response.body.refresh_token);
    else if (isRefresh) refreshTokens.add(request.body.refresh_token);
    accessTokens.add(`Bearer ${response.body.access_token}`);
    // OpenID Connect Core, section 11, lets a provider withhold the refresh token without this scope.
    if (!isRefreshAllowed) delete response.body.refresh_token;
    if (account.isDisabled) Object.assign(response, { statusCode: 400, body: { error: "invalid_grant" } });
  });
  // Like Keycloak, the provider refuses the access token of a disabled account.
  provider.service.on("beforeUserinfo", (response, request) => {
    account.userinfoHeaders = request.headers;
    account.userinfoCount++;
    const token = request.headers.authorization;
    const isValid = !account.isDisabled && token !== account.revokedToken && accessTokens.has(token);
    response.statusCode = account.userinfoStatus ?? (isValid ? 200 : 401);
  });
  // Like Keycloak, the provider refuses a scope that it does not know.
  provider.service.on("beforeAuthorizeRedirect", ({ url }, request) => {
    const scopes = request.query.scope.split(" ");
    isRefreshAllowed = scopes.includes("offline_access");
    if (scopes.some((scope) => !STANDARD_SCOPES.includes(scope)))
      url.searchParams.set("error", "invalid_scope");
  });
  await provider.start(0, "127.0.0.1");
  const env = {
    PATH: process.env.PATH,
    HOME: directory,
    QLEASE_CADDY_OPTIONS: CADDY_OPTIONS.join("\n"),
    QLEASE_CONSOLE_URL: publicUrl,
    QLEASE_TOKEN_FILE: tokenFile,
    ...readSocketVariables(directory),
    QLEASE_USERINFO_ORIGIN: provider.issuer.url,
    QLEASE_USERINFO_TLS_OPTIONS: "",
    OAUTH2_PROXY_REDIRECT_URL: `${publicUrl}/oauth2/callback`,
    OAUTH2_PROXY_OIDC_ISSUER_URL: provider.issuer.url,
    OAUTH2_PROXY_CLIENT_SECRET: "test",
    OAUTH2_PROXY_COOKIE_SECRET: randomBytes(16).toString("hex"),
  };
  const children = [
    ["oauth2-proxy", "--config", `${CONFIG_DIRECTORY}/oauth2-proxy.cfg`],
    ["caddy", "run", "--config", CADDY_FILE],
  ].map(([program, ...args]) => spawn(program, args, { env, stdio: ["ignore", "ignore", "inherit"] }));
  const stopProvider = () => provider.listening && provider.stop();
  const stopProxy = () => Promise.all([...children.map((child) => stopProcess(child)), stopProvider()]);
  return { stopProvider, stopProxy };
}
