# The console ignores an approval right after another

- **Status:** fixed
- **Found by:** a CI run on a loaded machine.
- **Symptom:** After an approval was acknowledged, a click on "Choose this key" did nothing.
- **Cause:** The page ignored approvals until its list had reloaded, but only a reload disables the other buttons.
- **Fix:** An approval of other robots waits for that list, and is then sent.
- **Cost:** None.
- **Test:** The first test in `crates/operator/console/web-tests/join.test.js`, which delays the reload.
