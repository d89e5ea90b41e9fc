# A drained node had to stay on for its own job

**Symptom.** A roll stopped with "10.9.0.12 is drained, but must stay on: job program has its node 10.9.0.12 there". `holds/roll-stops-after-brief-sickness` failed so once, on an overloaded machine.

**Cause.** An agent shows its duty to the host by a descriptor, and the drain found that descriptor in another process than the agent. The only other process that can have it is a child that has yet to execute its program, here probably the health command. That is inferred, since no log names the process.

**Fix.** The marks of a process's own children do not count while those have its command line. Another command that looks in that instant can still see one.

**Test.** `HostDuty.AChildThatHasYetToExecuteItsProgramHasNone`.

**Found by.** A whole run of the tests.
