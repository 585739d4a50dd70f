# Console

## Problem

Operators need a live view and a safe bulk revocation. The page must not come from a replica, because a lying
replica could serve code that signs anything. Building must need no Node.js, and 100,000 robots must stay quick.

## Decisions

These were reasoned, not compared by measurement. [earlier-figures.md](earlier-figures.md#console-performance) has the resulting times.

| Question | Options | Choice and reason |
|---|---|---|
| What a confirmation submits | The selector again, or the previewed robots | The previewed robots at their previewed versions. Evaluating the selector again could revoke robots that the operator never saw, or carry an admission past a revocation (R5). It also makes the request safe to repeat. |
| Live figures | Each page asks the cluster, or one poll serves all | One poll every 2 s. The overview then takes 1 to 2 ms and still works without a quorum, when it matters most. |
| Counts by zone | Keep every robot in the console, or read one site on demand | On demand: 55 to 69 ms for 10,000 robots. A mirror would be a second implementation of the registry. The cost is that fleet-wide mode counts include revoked robots, which the page states. |
| Event IDs | A counter in the console, or the audit log sequence | The sequence. A stream resumes after a console restart with no buffer. |
| Pages | A framework with a build step, or plain modules | Plain modules, typed through JSDoc against types generated from the OpenAPI document. The browser tests validate API responses against the same document, so it cannot drift unnoticed. |

The slowest request is an audit page that holds bulk enrolments (0.3 to 0.4 s), because a decision's hash can
only be verified over all of its entries. We left it.

## Mistakes

- The first refresh compared new elements with the live page. Showing an error or disabling a button made them
  differ, so the next refresh erased the error and the typed reason. It now compares with the previous rendering.
- Typing element properties as `Partial<HTMLElementTagNameMap[Tag]>` made TypeScript give up on the union size.
