# NO DRAIN: as pid-lock-of-static-program, with a static program that lies at a random address.
LINKING="-fPIE -static-pie"
. "$CASES/pid-lock-of-static-program.sh"
