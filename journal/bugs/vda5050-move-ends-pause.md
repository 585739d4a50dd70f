# Moving a revoked robot ends its vehicle's pause

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** the bridge pauses revoked robots, and sends a new action if the vehicle resumes (CL24, CL25).
- **Symptom:** after `robot move` of a revoked robot to south, its vehicle, still on north's broker, resumed and got no `startPause`.
  The robot was still revoked.
- **Cause:** `RevokedRobots` in `integrations/vda5050/qlease_vda5050/revoked.py` lists only the revoked robots that are now registered
  in its site. South's bridge reaches the vehicle only if both sites share a broker.
- **Runs:** 2 of 2, and 0 of 1 with `--control`.
- **Fix:** the bridge treats a robot that left its site while revoked like a retired one, until it is reinstated. It reads that from the
  robot's history, so the pause survives a restart of the bridge and a later retirement. It ends if an active robot of the site has the same labels.
- **Cost:** a start also reads the sites of other sites' revoked vehicles. Both sites' bridges send `startPause`, and the one whose broker
  the vehicle does not use logs that it is unconfirmed.
- **Since then:** the bridge reads [one list from the state](../robot-facts.md), which replaced this code.
- **Test:** `testing/system/test_vda5050.py`.
