# MUST NOT HARM: as library-in-dropped-path, but the path is that of a module which the helper loads by dlopen.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
HOW=dlopen
. "$CASES/library-in-dropped-path.sh"
