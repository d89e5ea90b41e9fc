# Job a drains a host that has rebooted, before job b has brought its own node there back.
# Rule: the drain does not say "may lose power". In a control run b's user has drained it too.
HOW=return
. "$CASES/other-job-has-closed-host-for-a-while.sh"
