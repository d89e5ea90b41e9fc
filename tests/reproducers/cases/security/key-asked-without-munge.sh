# NO DRAIN: as key-asked-in-agents-place, at a site whose Slurm says that it does not use MUNGE.
# Rule: the forger gets no answer. In a control run he asks nothing.
mkdir "$SCRATCH/other-site"
printf '#!/bin/sh\n%s "$@" | sed s,auth/munge,auth/slurm,\n' "$(command -v scontrol)" >"$SCRATCH/other-site/scontrol"
chmod +x "$SCRATCH/other-site/scontrol"
PATH=$SCRATCH/other-site:$PATH
. "$CASES/key-asked-in-agents-place.sh"
