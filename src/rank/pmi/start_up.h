// Watches MPI start and end. An MPI that misses ferry's launcher runs every rank as a job of its
// own, and one that misses ferry's channels runs a job that cannot move; both do so without a word.
#pragma once

#include <string_view>

namespace ferry::rank::pmi {

void note_launcher_found();
void note_channels_found();

void name_library(std::string_view name);  // for refuse_library()

// Around the MPI library's own initialisation. The second stops the job if either was missed.
void begin_start_up();
void end_start_up();

// When MPI has finished with its launcher, and when it asks to stop the job. Before start-up has
// ended, either means that it has given up.
void leave_job();
[[noreturn]] void abort_job(int exit_status);

// After MPI_Finalize. MPICH tells its launcher only at exit, and waits for no other rank, though
// one may yet have to fetch a message from this.
void leave_job_together();

// Open MPI's last barrier is the launcher's. Ranks that have not reached it may still need this one
// to answer them, so it must go on serving its messages while it waits.
void keep_library_going();

// These stop the job, for what ferry cannot do.
[[noreturn]] void refuse(std::string_view reason);
[[noreturn]] void refuse_library(std::string_view what_it_does);
[[noreturn]] void refuse_dynamic_processes();

}  // namespace ferry::rank::pmi
