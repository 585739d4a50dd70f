# `join-token create` left a usable token without a file or a name

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** With its output on a full disk, the command reported only "No space left on device", but the token was registered.
A timeout had the same effect.

**Cause.** The path was tested with an empty file, and the content written after the registration.

**Fix.** The whole file is written first, and the digest is printed before the decision is sent. The file is deleted only if the
token cannot exist; after a timeout it stays, and the error names the token.

**Cost.** Nothing measurable. An interrupted command can leave the file of a token that was never registered, which `approve`
rejects.

**Test.** `testing/system/test_join_tokens.py`.
