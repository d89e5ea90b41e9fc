# MUST NOT HARM: a rank renames a staged directory, makes it private, and renames it back.
stage() { mkdir -m 755 job; }
. "$CASES/obey.bash"
start -n 1 ./program
as 0 "mv job j2; chmod 700 j2; mv j2 job; stat -c %a job"
drain 0
as 0 "stat -c %a job"
finish
must_not_harm 700 700
