# script_awaits CONDITION: a step of the script that fails unless the condition comes true while the job runs.
script_awaits() { script "for try in {1..800}; do $1 2>/dev/null && break; sleep 0.05; done; $1"; }
script_sees() { script_awaits "grep -qx '$2' $1"; }
