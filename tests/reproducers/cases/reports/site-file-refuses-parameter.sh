# NO DRAIN: a site file sets an MPI parameter as the command line does, with `mca = NAME VALUE`. Every launch is refused, with the advice to write just that.
# Rule: the ranks have the parameter, or the message shows a form that a file takes. The control run has `mca = NAME=VALUE`.
# Cause: a value in a file is one word, and the message of src/cli/launch_line/launch_line.cpp:112 is written for a command line.
# SECONDS: 300
echo "mca = coll_tuned_priority$(control && echo = || echo ' ')5" >site.conf
FERRY_CONFIG=$PWD/site.conf "$FERRY" run --bind-to none --local 1 -n 1 printenv OMPI_MCA_coll_tuned_priority >"$OUT" 2>"$ERR"
JOB_STATUS=$?
((JOB_STATUS != 2)) || ! grep -q 'NAME=VALUE' "$ERR" || ok
must_be_right 5
