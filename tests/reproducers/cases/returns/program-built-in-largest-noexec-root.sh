# As data-in-unused-noexec-root, but the rank also makes a helper there and runs it.
BUILDS=1
. "$CASES/data-in-unused-noexec-root.sh"
