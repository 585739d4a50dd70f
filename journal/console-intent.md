# Signing what the console shows

Trials as a user found that the console could sign something other than what the operator meant. The options were compared by reasoning.

| Problem | Chosen | Rejected |
|---|---|---|
| An edited preview stayed signable in another tab | The server replaces the old preview atomically with respect to signing. Going back to the form also replaces it. | Messages between tabs miss other browsers and suspended tabs. |
| A double click removed two robots | A second click is dropped if another control has moved under the pointer, on every page. A correction also disables the buttons for 500 ms, for taps. | Ignoring clicks by time alone silently drops deliberate ones. |
| A tab showed one person and signed as another | Each write names the signer that the page shows. | Polling the name leaves a window, and background tabs do not poll. |
| A typed reason named a person | The client escapes it where it signs, which covers the command line too. | Refusing it would delay a revocation. |
| A disabled account kept its session for 8 hours | `cookie_refresh`, without which oauth2-proxy never checks the token again. Event streams end after 30 s, since a proxy checks only at a request's start. | A short `cookie_expire` signs everybody out in mid-incident. |
| A change of zones had no effect on some robots | Name them, but still sign their entries and exit with 0 | Dropping the entries would let a concurrent admission survive the removal, and failing would break repeatable scripts. |
