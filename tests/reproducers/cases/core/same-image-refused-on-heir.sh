# A loop runs one image with the same mounts, and gives each run its day with --env. A node with a stray file is drained and switched off.
# Rule (containers.md): a job in the same container starts on the heir. In a control run both have the same --env.
# Cause: digest_of_prefix() in cli/launch/left_files.cpp takes every word of the entry, also those that show no file.
CASES=$HERE/cases/sites
. "$CASES/any-apptainer.bash"
. "$CASES/apptainer.bash"
make_site 2
install -d -o $OWNER disk/run
on $N0 'mkdir run; echo stray >notes'
on $N1 'mkdir run'
start_in_container "$DISK/run" --env=DAY=1
rank 0 'echo "day 1" >restart'
must_drain $N0
switch_off $N0
must_end_well

rm -f "$ORDERS"/*
start_in_container "$DISK/run" --env=DAY=$(control && echo 1 || echo 2)
rank 0 'grep -q "day 1" restart'
must_end_well
ok
