# One gateway's crash ends leases after a period of long round trips

- **Status:** fixed
- **Found by:** a model that wrote none of the code.
- **Promise:** Robots leave a silent gateway, and a slow one cannot make them wait.
- **Symptom:** The radio's round trip was 300 ms for 6 to 8 s, and then one of two gateways was killed. Leases expired, and all four robots
  were slowed:

  | Round trip at and after the crash | Longest slowdown, s | Before a3adc32b |
  |---|--:|--:|
  | 300 ms | 7.6 | 0.5 |
  | 120 ms, from 18 s before it | 4.6 | 0 |
  | No added delay | 3.8 | 0 |

  The test counts expired leases. Before a3adc32b, one of its runs slowed robots for 3 s, but ended no lease.
- **Cause:** While `is_overloaded` held, a renewal asked a second gateway only after `OVERLOAD_BACKUP_DELAY`, 4 s, which is longer than a
  lease. No batch left during that renewal, and retransmissions stayed with the preferred gateway.
- **Fix:** The overload state is removed. No release had it.
- **Cost:** [An overloaded radio](radio-overload-ends-leases.md) leaves robots without a lease for half of the time again, instead of a quarter.
- **Test:** `testing/system/test_gateway_changes.py`.
