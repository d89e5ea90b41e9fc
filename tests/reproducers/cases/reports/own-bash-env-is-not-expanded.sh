# NO DRAIN: the user's BASH_ENV has a variable in it, which bash expands. Under `ferry sbatch` that file is not read, without a word.
# Rule: the script has the file's settings, as under sbatch, which is the control run.
# Cause: packaging/script/bash-env takes $FERRY_BASH_ENV as it is written.
. "$CASES/../reports/site.bash"
echo 'GRID=fine' >settings
start_site 1
printf '#!/bin/bash\necho grid ${GRID:-coarse}\n' >job
SBATCH=(env 'BASH_ENV=$HOME/settings' "${SBATCH[@]}")
submit -o job.out job
must_complete
grep -qx 'grid fine' job.out || fail "the job has completed with \"$(grep -m1 grid job.out)\""
ok
