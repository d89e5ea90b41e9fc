#pragma once

namespace ferry::image {

// Makes a call that a closed gate holds, and that otherwise only fails. It leaves errno alone.
void wait_at_gate();

// Waits at the fork gate, and until the next pid is in the rank's range. It leaves errno alone.
void before_child();

// The part of that which a new thread needs too.
void before_new_pid();

// Has the job stopped if that new process has a pid that is not its rank's to give.
void check_child(int pid);

// Whether the pid could be that of a process outside the rank. It leaves errno alone.
bool is_beyond_range(int pid);

}  // namespace ferry::image
