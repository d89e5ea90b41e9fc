# Puts a stand-in on PATH, unless the machine has Apptainer.
if ! command -v apptainer >/dev/null; then
  need bwrap
  PATH=$HERE/cases/sites/runtime:$PATH
fi
