# Ten launch lines meant something else, with no note

**Symptom.** An empty `--hostfile` ran all ranks on this host, `srun -x FILE` excluded nothing, and `MPIEXEC_TIMEOUT` and `SLURM_NTASKS` had
no effect. `-genvnone` hid the program, `-envall` did nothing, `--export` cut a quoted value at its comma, `//` in an `--app` file became
arguments, and `--local 010` meant 8.

**Cause.** An empty value looked like an option that was not given. The rest had not been compared with the launchers.

**Fix.** Empty values are refused, also that of `--job`, with which a command would have taken the only job. The options and the variables
in docs/reference/launchers.md are honoured. A name in `--exclude` that the job does not have gets a note, and so do the variables that stand for a
refused option.

**Cost.** A script that passes an empty file name or number now ends with status 2.

**Test.** `security/options-in-silence`, and `test_launch_lines.py`.

**Found by.** The reviews of 0432b01.
