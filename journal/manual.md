# What belongs in the manual

The README and `docs/` had grown from 30,000 to 53,600 words by `wc -w`, which also counts the bars of tables. They cited several
commits, gave figures of versions 0.1 and 0.2, and held whole mechanisms in table cells.

## Options

| Option | Result |
|---|---|
| Shorten each sentence | Not tried again. It had produced the pages that a newcomer could not follow. |
| Merge the three robot pages | Not done. Operators, application programmers and authors of socket clients each read one, and CI executes every shell block of `add-robots.md`. |
| Decide for each fact who needs it | Chosen |

The manual keeps what a user must do or know, each format, each limit that a user can reach, and the reason for each mechanism.
The rest went to these places:

| Content | Words saved | Now in |
|---|--:|---|
| Each promise with its check and tests; the check on separate hosts | 2,850 | `testing/audit/README.md` |
| Timers and thresholds inside the replica, consensus and the client | 3,800 | The constants in the code, and the journal |
| Byzantine behaviours, and tests modelled on other systems | 1,800 | Doc comments of the enums, and [fault-injection.md](fault-injection.md) |
| Lists of commands, options, metrics and console pages | 1,800 | `--help`, `/metrics` and the console |
| The manual set-up of a cluster | 400 | The walkthrough, which CI executes, and `config generate` |
| Figures of earlier versions | 500 | [earlier-figures.md](earlier-figures.md) |

The result has about 32,700 words. The figures in the table are estimates, because pages were rewritten as a whole.

The architecture page now introduces each term in prose, in the order in which a reader needs it, and no longer in a glossary.

## Cost

A second implementation of the replica could not copy its timers from the manual. The lease format, the archive format and the
rules are complete, because independent verifiers and the formal model rest on them.

## The second cut

With cells, detections and the proxy, the README and `docs/` had 46,300 words, against a limit of 37,000. They now have about 36,500.

| Content | Words saved | Now in |
|---|--:|---|
| Wire layouts, timers and thresholds of the radio, sessions, feeds and the replica | 6,000 | The doc comments of the types and constants, to which the pages link |
| Figures of the earlier radio protocol, and the method that each page repeated | 1,900 | [earlier-figures.md](earlier-figures.md), and once in `docs/performance.md` |
| Options, storage internals and the states of an operation | 1,900 | `--help`, doc comments and the OpenAPI document |

The pages had copied the layouts from the types, and the copies went out of date. The cost is that a second implementation of a robot or gateway
needs the source. The runbook stayed whole, because a test carries out each of its passages.
