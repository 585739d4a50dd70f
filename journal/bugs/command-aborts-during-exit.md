# A successful command sometimes ended with SIGABRT

- **Status:** fixed

Found by a run of the regression scripts on an overloaded machine.

**Symptom.** `robot list` printed its result, and was then killed by SIGABRT without a message. Release 0.3.0 did so in 2 of 1,777
runs at a load of about 100 on 32 cores. A script would take an applied change for a failed one.

**Cause.** A command needs only five replicas, so a worker thread can still be starting a TLS handshake when `main` returns. An exit
handler of AWS-LC frees its global random generator, and a thread that then uses it for the first time calls `abort`. The core
dump showed `tree_jitter_drbg_derive_seed` beside `_dl_fini`. Servers and the agent leave their runtimes in the same way.

**Fix.** Both programs flush their output and call `_exit`. Waiting for the runtime's threads was rejected, because a blocked name
lookup must not delay the exit.

**Cost.** AWS-LC no longer zeroes its generator before the kernel frees the memory.

**Test.** `testing/system/test_command_results.py` forces the race with an exit handler of its own.
