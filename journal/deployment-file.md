# Deployment from one file

## Problem

Two sites took about 66 commands, 17 hand-written files and 40 copies. Automating them was unsafe: `keygen` and
`init` failed when repeated, except for `init replica` on an emptied disk. That succeeded, and gave a replica that had
already voted a fresh vote log, against R6.

## Who writes the configuration

| Option | Result |
|---|---|
| An Ansible inventory as the description, with templates | No Rust, but name rules and limits are written twice, and a misspelt key is ignored. Not built. |
| `qlease` installs over SSH by itself | Duplicates connections, privilege escalation and retries. Not built. |
| `qlease config generate` writes files and an inventory; Ansible copies them | Chosen. It serializes the types that the servers parse, and other tools can use the files. |

Six sites take one file and five commands, of which two build and install the tools.

Sites, zones and gateway keys are always added by decisions, never in the genesis state, so the first run and an
extension share one path. `site apply` checks each fetched key's site against the file, because a compromised
gateway could otherwise ask for another site's feed. It removes nothing: a deleted line must not cut off a site.

## Never a second initialization

"The data directory is empty" is the usual condition in a playbook, and here it is exactly the wrong one.

| Case | Guard |
|---|---|
| Data lost, keys kept | `init replica` writes a marker beside the keys, before the data, and does nothing once it exists. |
| The same for a replica of version 0.1 | It has no marker, but it has generated its next attestation key. Checked against that release's binary. |
| Data and keys lost | The new identity key is not in the bundle, so `init replica` and the start fail. |
| First run interrupted | The control machine keeps `genesis.bin` until every replica is initialized. None starts before that, and the playbook initializes none after it. |
| Control machine lost | Creation needs every replica, and no host may have a trust bundle. |

Writing the marker after the data would leave a window in which a replica can vote without one. Writing it first
leaves a window with an empty disk, which is safe, but three of those would prevent the first quorum. So the playbook
initializes one replica at a time.

A permit that `keygen` writes and `init` consumes would also cover keys restored from a copy without the marker. It
would reject unused keys of version 0.1, and the manual already forbids such copies.

The playbook could fetch a lost trust bundle from a replica. It does not, because that replica may be Byzantine and
every operator has the file.

## Restarts

Ansible's handlers forget a pending restart when a run is interrupted. Instead, each host records a hash of its package,
configuration and time sources after the restarted service is ready. The package is compared by checksum, because the
`apt` module skips another build of the same version. A running replica gets the package only in its own turn, so a bad
one reaches one of them.

Stopped services are started first and together, since that can only raise the fault margin.

## The check

`.ci/check-playbook` takes 249 s on four cores of a shared machine (one run): 15 s to start eight containers, 77 s for an
interrupted and a resumed first run, 9 s for a run without changes, 19 s to add a site, and 99 s to upgrade ten services.
The first stage took 127 s until the containers lost root's `.bashrc`, which initialized pyenv for each SSH command.
The containers cannot set the clock, so the check parses chrony's configuration but does not synchronize.
