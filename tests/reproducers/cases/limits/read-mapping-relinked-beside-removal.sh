# MUST NOT HARM: the job script renames a file that a rank maps for reading, by a link, and writes it after the drain. The rank has removed another file there.
# Rule: the job ends with 0 and the undisturbed output. The drain may succeed or exit 1.
build nameless-file-of-outsider.c
mkdir disk
echo old >disk/table
start -n 2 sh -c 'cat disk/table >disk/copy.$$; rm disk/copy.$$; exec ./program'
ln disk/table disk/renamed
rm disk/table
drain 1
echo new 1<>disk/renamed
finish
must_not_harm "it read new"
