# As used-input-stays-after-prolog, but the node stays up, and the script only touches its files to keep a cleaner off.
STAYS_UP=1 PROLOG='find run -type f -exec touch {} +'
. "$CASES/used-input-stays-after-prolog.sh"
