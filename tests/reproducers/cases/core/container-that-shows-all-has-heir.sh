# As container-leaves-earlier-results, but all of the script's files lie in what the container shows.
# Rule (containers.md): a later run without the container starts on the spare, beside them.
CONTROL=1
. "$HERE/cases/core/container-leaves-earlier-results.sh"
