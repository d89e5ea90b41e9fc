# The log said that a commit had begun before the consent was sent

**Symptom.** `records/source-dies-after-commit` stops a source when its log says "commit begins". Under load the move then never committed, in 7 of 48 runs.

**Cause.** The source logged a new phase before it carried out that phase's first action. The stop could come between the line and the consent.

**Fix.** That line follows the consent's messages. A higher priority for the case had made it worse, and so had deferring the line for only one of the two kinds of message: 12 of 48 runs failed. Now 48 of 48 pass under that load.

**Cost.** None.

**Test.** `records/source-dies-after-commit`, unchanged.

**Found by.** A whole run of the tests.
