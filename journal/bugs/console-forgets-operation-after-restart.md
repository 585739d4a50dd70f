# After a restart, the console denied an applied operation

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** in a browser, the result page said only that the operation does not exist.
- **Cause:** operations are kept in memory, and the page knew nothing but the operation's ID.
- **Fix:** the tab keeps the digests, and shows each decision's state from the log. Without them, the page says that the outcome
  is unknown, which changes are still sent, and where to look.
- **Cost:** nothing measurable; a few bytes of session storage.
- **Test:** `outcomes.test.js` in the console's `web-tests`.
