// Runs Caddy and oauth2-proxy with the files in deploy/console, and a mock identity provider.

import { execFileSync, spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";
import { join, resolve } from "node:path";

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

export async function findFreeAddress() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return `127.0.0.1:${port}`;
}

/** The provider signs every browser in as `account.email`, and issues no token if `account.isDisabled`. Returns a function that stops all three. */
export async function startProxy({ directory, publicUrl, consoleUrl, tokenFile, account }) {
  const provider = new OAuth2Server();
  await provider.issuer.keys.generate("RS256");
  provider.service.on("beforeTokenSigning", ({ payload }) =>
    Object.assign(payload, {
      aud: "qlease-console",
      email: account.email,
      email_verified: true,
      groups: ["shift-leads"],
      exp: payload.iat + (account.tokenLifetimeS ?? TOKEN_LIFETIME_S),
    }),
  );
  let isRefreshAllowed = false;
  const accessTokens = new Set();
  provider.service.on("beforeResponse", (response, request) => {
    if (request.body.grant_type === "refresh_token") account.refreshCount++;
    accessTokens.add(`Bearer ${response.body.access_token}`);
    // OpenID Connect Core, section 11, lets a provider withhold the refresh token without this scope.
    if (!isRefreshAllowed) delete response.body.refresh_token;
    if (account.isDisabled) Object.assign(response, { statusCode: 400, body: { error: "invalid_grant" } });
  });
  // Like Keycloak, the provider refuses the access token of a disabled account.
  provider.service.on("beforeUserinfo", (response, request) => {
    account.userinfoHeaders = request.headers;
    const isValid = !account.isDisabled && accessTokens.has(request.headers.authorization);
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
  const proxyAddress = await findFreeAddress();
  const checkUrl = new URL(`http://${await findFreeAddress()}`);
  const env = {
    PATH: process.env.PATH,
    HOME: directory,
    QLEASE_CADDY_OPTIONS: CADDY_OPTIONS.join("\n"),
    QLEASE_CONSOLE_URL: publicUrl,
    QLEASE_TOKEN_FILE: tokenFile,
    QLEASE_ACCOUNT_CHECK_PORT: checkUrl.port,
    QLEASE_CONSOLE_ADDRESS: new URL(consoleUrl).host,
    QLEASE_USERINFO_ORIGIN: provider.issuer.url,
    QLEASE_USERINFO_TLS_OPTIONS: "",
    OAUTH2_PROXY_HTTP_ADDRESS: proxyAddress,
    OAUTH2_PROXY_UPSTREAMS: checkUrl.origin,
    OAUTH2_PROXY_REDIRECT_URL: `${publicUrl}/oauth2/callback`,
    OAUTH2_PROXY_OIDC_ISSUER_URL: provider.issuer.url,
    OAUTH2_PROXY_CLIENT_SECRET: "test",
    OAUTH2_PROXY_COOKIE_SECRET: randomBytes(16).toString("hex"),
  };
  const children = [
    ["oauth2-proxy", "--config", `${CONFIG_DIRECTORY}/oauth2-proxy.cfg`],
    ["caddy", "run", "--config", CADDY_FILE],
  ].map(([program, ...args]) => spawn(program, args, { env, stdio: ["ignore", "ignore", "inherit"] }));
  return () => Promise.all([...children.map((child) => stopProcess(child)), provider.stop()]);
}
