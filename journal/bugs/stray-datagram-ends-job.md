# One stray datagram ended a job

**Symptom.** On `udp;ofi_rxd`, a line of HTTP to a rank's port ended the job with 139.

**Cause.** The provider parses a packet before ferry can check its key.

**Fix.** `auto` no longer takes that provider. With `--link fabric` it is as open as before, and the reference says so.

**Cost.** A job that only names `udp` runs on TCP, with a warning.

**Test.** `messages/stray-datagram-ends-job`, and `test_auto_takes_tcp_in_place_of_a_provider_that_is_not_known_to_be_safe`.

**Found by.** An independent tester (a model).
