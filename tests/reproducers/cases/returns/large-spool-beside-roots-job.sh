# As busy-spool-beside-roots-job, but the spare's disk has no room for a second copy of the service's files.
SPARE_SIZE=150M
. "$CASES/busy-spool-beside-roots-job.sh"
