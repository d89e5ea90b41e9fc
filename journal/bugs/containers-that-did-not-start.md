# Lines with Apptainer failed that `mpirun` runs

An independent tester (a model) found these with real Apptainer.

| Symptom | Cause | Fix | Case |
|---|---|---|---|
| No agent started on a spare or a borrowed node, which ended the launch or a preempted job | The script had made the source of a `--bind` only on its own nodes | The entry makes each source that is the user's own, local and bound writable | `core/spare-lacks-bound-directory`, `batch/borrowed-node-lacks-bound-directory` |
| With no drain, `MPI_Init` failed in a container that each rank started for itself | It did not show ferry's libraries | They are added to `APPTAINER_BIND` and `SINGULARITY_BIND`. At first every rank got them if the runtime was on `PATH`, for the sake of wrapper scripts. That hid a script's own `SINGULARITY_BIND` and broke `--writable` (`core/wrapper-loses-its-binds`, `core/wrapper-with-writable-image-fails`), so now only a line that names the runtime does | `core/container-of-its-own-fails-job` |
| No rank could move, and the message blamed the image | `ferry check` in the container could not open `$FERRY_CONFIG` | The entry unsets it | `core/site-file-fails-container` |
| Without the job's record, `ferry recover --host` found nothing and exited 0 | The store lay in the bound directory, which is no root outside | The present directory is searched too | `core/recover-misses-containers-store` |

A source that is bound read-only is not made. Its files do not travel, so moved ranks would find their input empty with no error. A node that lacks one, or a bound file, or the image, still starts no agent.

The last fix is partial: a store in another bound directory needs `--local-dir`. A walk of every root would find it, but would also find the stores of other nodes that share a disk, and could not tell under which path the container showed it.
