# The VDA 5050 bridge kept running without its network thread

- **Status:** fixed
- **Found by:** A model that wrote none of the code.
- **Symptom:** A mock broker refused the bridge's client ID and then went down. The bridge never connected again, so it could pause no
  vehicle, but it stayed alive.
- **Cause:** Any unexpected exception ends Paho's network thread, here that of its immediate second attempt. The bridge watched only its own threads.
- **Fix:** An exception in any thread ends the process with exit code 1.
- **Cost:** The bridge needs a supervisor that restarts it, as it already did for its other threads.
- **Test:** `test_proxy_connects_again_after_a_rejected_identifier`. The [Rust proxy](../vehicle-proxy.md) that replaced the bridge reconnects, and exits at any panic.
