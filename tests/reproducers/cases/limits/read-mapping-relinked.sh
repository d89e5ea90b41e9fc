# MUST NOT HARM: the job script renames a file that a rank maps for reading, by a link, and writes it after the drain.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build nameless-file-of-outsider.c
mkdir disk
echo old >disk/table
start -n 2 ./program
ln disk/table disk/renamed
rm disk/table
drain 1
echo new 1<>disk/renamed
finish
must_not_harm "it read new"
