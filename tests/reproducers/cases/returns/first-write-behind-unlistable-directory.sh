# As unused-root-behind-unlistable-directory, but the rank first writes in its scratch directory after the drain.
USES_ROOT=1
. "$CASES/unused-root-behind-unlistable-directory.sh"
