# `mca_base_env_list` was split at the wrong letter

**Symptom.** With `mca_base_env_list_delimiter` set, ranks got other variables than under `mpirun`.

**Cause.** The list was split at semicolons as soon as it was read.

**Fix.** It is split once the whole line is known. An option replaces the variable's list, as under `mpirun`.

**Cost.** None.

**Test.** `control/env-list-with-own-delimiter`.

**Found by.** An independent tester (a model).
