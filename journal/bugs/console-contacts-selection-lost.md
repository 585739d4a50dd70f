# Back ticked all contacts again

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Symptom:** After ticking a few of 194 contacts, previewing and going back, all 194 were ticked.
- **Cause:** The choices were kept only in the page's memory.
- **Fix:** They are saved in the browser's history entry, with the table's page.
- **Cost:** Nothing measurable: one write in the browser for each click.
- **Test:** `crates/operator/console/web-tests/contacts.test.js`.
