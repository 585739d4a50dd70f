# The console omitted parts of a revocation's result

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** in a browser, a revocation that missed one ID never showed as effective, and an ID that was corrected after the
  receipts was not named.
- **Cause:** `effective` was a state that only full success reached, and the page showed only the preview's corrections.
- **Fix:** an operation has the field `is_effective`, and the result shows the report's corrections.
- **Cost:** one more field in the API.
- **Test:** `outcomes.test.js` in the console's `web-tests`.
