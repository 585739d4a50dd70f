# A neighbour that stays listed as approaching is reported as near without end

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Promise:** a robot is listed if its planner named the suspect as a neighbour, with times accurate to 30 s
  (`docs/exposure.md`).
- **Symptom:** a planner named a robot as a neighbour once, and from then on only as `approaching`, as when it has
  passed but is still in sensor range. A period that began 42 s later listed a confirmed contact.
- **Cause:** `open_contact` in `crates/robot/agent/src/daemon/contacts.rs` raises a contact from `Approaching` to
  `Near`, but never lowers it, and the list `approaching` renews `sensed_until`. Each contact report includes every
  `Near` contact.
- **Fix:** a contact keeps when it was last listed as a neighbour. Once that expires, a listing as approaching ends the
  near contact and opens an approaching one.
- **Cost:** a robot that has passed is treated like any other approaching robot.
- **Runs:** 2 of 2 with the trigger, and 0 of 1 with `--control` (the robot is in neither list for 5 s in between).
- **Test:** `testing/system/test_contact_lists.py`.
