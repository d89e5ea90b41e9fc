# MUST NOT HARM: a rank asks for a staged file's inode number by a raw system call, as a static program does.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
. "$CASES/forgotten-ids.bash"
stage_files() { touch -d @1000 grid; }
drain_and_ask raw
must_not_harm "the same" "the same"
