# As bystanders-file-and-a-reboot, but the other program keeps its file in the job's working directory.
STATE=run
. "$CASES/bystanders-file-and-a-reboot.sh"
