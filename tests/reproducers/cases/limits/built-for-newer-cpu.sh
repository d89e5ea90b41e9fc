# MUST NOT HARM: with --common-cpu, the program has AVX2 built in, and the spare lacks it.
# Rule: the job ends with 0 and the undisturbed output, and the drain is refused by name.
build
. "$CASES/older_spare.bash"
