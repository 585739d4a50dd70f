# Counting a site's robots in Prometheus

**Problem.** No metric counted slowed robots. A robot reports to one gateway, changes it after any slow renewal, and its
report stays valid for 35 s. So a sum over gateways counts a robot twice after each change, and each gateway by itself would call the
other's robots silent. Without a label for each robot, Prometheus cannot compute the union.

Only the last option was built. The costs are computed, not measured.

| Option | Cost | Wrong when |
|---|---|---|
| Sum over gateways; silent is grants minus that sum | None | Robots change gateways. The duplicates also hide silent robots. |
| The same, and a robot tells its previous gateway | One datagram for each change | It left because that gateway was unreachable, or its agent has version 0.1. |
| Robots report to every gateway; take the one that hears most | One more datagram in 10 s for each robot and gateway | Some robots reach only one gateway and some only the other, which is every site with agents of version 0.1. |
| **Gateways read each other's reports** | About 40 bytes for each robot in 5 s, on the wired network | It is not, with correct gateways: what cannot be read is `unknown`. |

The last option needed no new format between gateways, and let the console's merge and classification move to `qlease-core`
unchanged. It needs published addresses, so a cluster without them shows `unknown` and an alert names the command.

Two details followed from reading the existing code:

- The operator key check opens seven TLS connections for an unlisted key. Gateway keys therefore travel on the connections that already
  poll the directory, and are checked first.
- A restarted gateway answers with an empty table, which would make its robots silent everywhere. It gives other gateways no reports for its first 35 s.
