# NO DRAIN: a Python rank prints a line, and ends without flushing its buffers.
# Rule: as under mpirun, the line is printed.
unset PYTHONUNBUFFERED
launch 1 -n 1 /usr/bin/python3 -c 'import os; print("a line"); os._exit(0)'
must_be_right "a line"
