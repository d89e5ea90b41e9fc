# As used-input-stays-after-prolog, but the node stays up, and a prolog only gives the files to the owner that they have.
STAYS_UP=1 PROLOG='chown -R $(id -u) run'
. "$CASES/used-input-stays-after-prolog.sh"
