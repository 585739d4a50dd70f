# `doctor` passed gateways that were listed under the wrong site

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** With the gateways of two sites of equal version swapped, every check passed.

**Cause.** A status response names no site, and only the versions were compared.

**Fix.** `doctor` also asks each gateway for a lease of the listed site, and fails it if it refuses that site. This needs no
change of the protocol. Where the operator's host cannot reach the UDP port, only the versions are compared.

**Cost.** `doctor` takes up to 5 s longer if a gateway does not answer over UDP.

**Test.** `testing/system/test_doctor.py`.
