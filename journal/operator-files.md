# The operator's files and environment

## Problem

One `qlease status` as root with umask 027 left a trust bundle that the operator could not read, and every later revocation failed. So did an empty
`QLEASE_TIMEOUT`. An export failed on a mounted file, and a backup reported a failure on a share that cannot sync directories.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Who owns the files beside a key? | The key's owner and group, with a mode that ignores the umask | The directory's owner: root would give a new key to whoever owns the directory. |
| An unreadable saved bundle, or a key that others can read | A warning for removals of trust and the console, and an error otherwise | A warning everywhere: `lease verify` would accept a replaced replica's key. A removal then only has the trust of a first run. |
| An output that cannot be renamed over | Write in place, unless it holds a backup or a trust bundle | Always in place: a crash would destroy the previous backup. |
| Empty and invalid variables | Removed from the environment before parsing | A parser for each option: it misses `TOKIO_WORKER_THREADS`, on which Tokio panics. |

`testing/system/test_operator_files.py` has the cases.
