# As handler-throws-under-llvms-unwinder, but the program is a module that is loaded outside the global scope.
MODULE=1
control || UNWINDER=libunwind.so.1
. "$CASES/handler-throws.sh"
