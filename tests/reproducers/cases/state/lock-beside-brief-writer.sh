# MUST NOT HARM: rank 1 holds a flock on the job's progress file, to keep a second job out. Rank 0 opens that file for each step, updates it and closes it.
# Rule: no drain ends the job. No process outside the job touches the file.
build
start -n 2 ./program
for _ in 1 2 3 4 5; do drain 1 && ! control && "$FERRY" undrain "$DRAINED"; done
finish
must_not_harm "rank "{0,1}" ends"
