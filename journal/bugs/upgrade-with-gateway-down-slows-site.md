# An upgrade restarted agents that no gateway could serve

- **Status:** fixed
- **Found by** a model that wrote none of the code.
- **Symptom:** with one of two gateway hosts unreachable, the agents got the new peer protocol and the running gateway did not.
- **Cause:** the agents' play had no precondition.
- **Fix:** it requires a ready gateway with the new protocol at every site, or the site's only gateway. A gateway that is unreachable or has
  failed in an earlier play does not count.
- **Cost:** one site without such a gateway holds back all agents, because the inventory does not know a robot's site. `--limit` excludes
  that site.
- **Tests:** `testing/system/test_playbooks.py`.
