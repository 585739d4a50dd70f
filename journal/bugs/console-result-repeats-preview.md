# A result repeated the preview's "Nothing changes"

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** in a browser, a robot was changed between preview and signature, and the result still called it unchanged.
- **Cause:** the report and the page copied the preview's list.
- **Fix:** a robot is listed only if its receipt's version directly follows the previewed one. This holds for the command line
  too.
- **Cost:** nothing measurable; the versions are in the receipts.
- **Test:** `outcomes.test.js` in the console's `web-tests`.
