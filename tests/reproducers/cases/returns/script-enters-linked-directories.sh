# A rank's script enters one old link of the user's after another, during a drain too, as one that works through an ensemble does.
# Rule (local-files.md): MUST MOVE. Those links travel, so none can differ. A control run has no drain.
AS_USER=1
. "$CASES/site.bash"
make_site 2
on $N0 'mkdir run data members; echo mine >data/mesh; python3 -c "
import os
for member in range(3000): os.symlink(\"../data\", f\"members/{member}\")"'
start_job -n 1 --spares 1
rank 0 'for link in ../members/*; do test ! -e stop || break; (cd $link); sleep 0.01; done >/dev/null 2>&1 & :'
control || must_drain $N0
rank 0 'touch stop; cat ../members/7/mesh'
end_job
must_move mine
