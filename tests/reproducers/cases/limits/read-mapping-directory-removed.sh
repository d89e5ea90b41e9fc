# MUST NOT HARM: the job script links a file that a rank maps for reading into another directory, removes the first directory, and writes the file after the drain.
build nameless-file-of-outsider.c
mkdir disk kept
echo old >disk/table
start -n 2 ./program
ln disk/table kept/table
eval "${HOW:-rm -r disk}"
drain 1
echo new 1<>kept/table
finish
must_not_harm "it read new"
