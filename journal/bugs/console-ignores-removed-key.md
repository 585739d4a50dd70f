# A console with a removed key showed its role and blamed the gateways

- **Status:** fixed

Found by a model that wrote none of the code.

**Symptom.** The header and the forms stayed, and healthy sites read "no gateway answers".

**Cause.** The role was read once, and a gateway that withheld its reports counted as one that is down.

**Fix.** The overview has `is_key_refused`, which needs three refusing replicas and clears both permissions. The pages then show one
banner, no role and no forms, and call the sites unknown. An open preview can still be signed, and reports the refusal.

**Cost.** One more field in the API.

**Test.** `reports.test.js` in the console's `web-tests`, "a console whose key was removed says so, and offers no change".
