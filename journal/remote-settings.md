# No remote setting removes the channel that would correct it

## Problem

One mistyped gateway address left a site without leases until someone edited every robot. An agent dropped its only working
address as soon as it had verified the new directory, and it learns directories only from gateways.

## Options

| Option | Result |
|---|---|
| Check addresses in the command | Needed, but not enough: the operator's network is not the robots', so the check can be skipped or wrong. |
| Never forget an address | Every retired gateway would cost keep-alives for ever, and could displace one of the eight in use. |
| Try old addresses only without a lease | Recovers, but every robot first slows for about 4 s. |
| Keep old addresses until a new one reports the robot's grant, and also return to them without a lease (chosen) | The robot keeps its lease through eight wrong addresses and a restart. |

New, previous and configured addresses take turns, because eight wrong ones would otherwise fill the list. A first version
put the old ones after four new ones, and a second wrong list then displaced the configured ones.

A delayed decision could restore old addresses too. A precondition on the addresses themselves fails after a change and its
reversal, and one on the directory's version makes different sites conflict. So each site records the version that last set it,
and a decision names the version that its author saw.

## The other settings

These were checked by reading, except where a test is named.

| Setting | Follower | Why a wrong value can be corrected |
|---|---|---|
| A robot's site | Agent | It moves only after a lease in the new site, and searches all sites and its configured one without a lease (`agent_follows_routine_changes_without_a_restart`). |
| A robot's key, zones or revocation | Agent | Lookups, epoch changes and renewal requests need no grant. |
| A retired site | Agent | The configured addresses apply again when the directory lacks the site. |
| Replica keys | Agent, gateway | Feeds do not pin identity keys, and epoch changes need no access. The command refuses a replacement that would leave no quorum, also from a proposal file (`a_proposed_replacement_is_refused_once_it_would_stop_the_cluster`). |
| Zone names; rules version | Agent, gateway | Neither selects an address or a key. A zone table is verified again in each epoch. Timing is fixed at genesis. |
| A withdrawn or required gateway key | Gateway | The subscription stays open, and starts when a key is added. A withdrawn key is final by design, and needs a new one on that host. |
| Published addresses | Gateway | Only robot counts use them. Replica addresses are local configuration. |
| A datagram route or standby | Replica | Requests always use TCP, and silence ends the route. |

## Stale NAT entries

The same kind of fault without a setting: retries from one port keep a router's wrong entry alive. The agent now changes
the port of its renewals after 3 s of `gateway_unreachable` or 20 s of refusals, and that of its lookups after any unanswered one. A gateway
changes a feed's UDP port after 15 s. Pausing until the entry expires would take 30 s or more.

## Retiring a site

Deleting the site would restart its header chain and zone IDs if the name came back, while agents keep both. So a retired site
stays in the state, hidden and closed. It still counts towards the limit on sites.

## A replica at a new address

The playbook waited for the moved replica, which waited for its peers' restart, which the fault margin forbade. Reloading
`replica_addresses` would add a step to every procedure, and letting a replica announce an address would let a faulty one
direct connections anywhere. So a replica that a peer has not reached for 3 s opens a second connection, on which that peer
sends. It has a protocol name of its own, which version 0.2 refuses without harm.
