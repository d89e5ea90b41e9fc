// Watches MPI start and end. An MPI that misses ferry's launcher runs every rank as a job of its
// own, and one that misses ferry's channels runs a job that cannot move; neither reports an error.
#pragma once

#include <string_view>

namespace ferry::rank::pmi {

void note_launcher_found();
void note_channels_found();

void name_library(std::string_view name);  // for refuse_library()

// For an MPI that turns to its launcher. Stops the job unless name_library() has been called.
void stop_if_wrappers_were_missed();

// Call these around the MPI library's own initialisation. end_start_up() stops the job if MPI has
// missed the launcher or the channels.
void begin_start_up();
void end_start_up();

// Called when MPI has finished with its launcher, and when it asks to stop the job. Before the end
// of start-up, either call means that MPI has given up.
void leave_job();

// The launcher of MPICH and its kin lets the other ranks finish if one fails after MPI_Finalize.
void note_hydra_expected();
[[noreturn]] void abort_job(int exit_status);
void report_abort(int exit_status);  // likewise, but the process lives until the job has stopped

// MPICH tells its launcher only at exit, and does not wait for other ranks. But another rank may
// still have to fetch a message from this rank. So each rank that has called MPI_Finalize waits for
// the others, once: in the second call, or else in leave_job().
void note_world_finalized();
void await_other_ranks();

// Open MPI's last barrier is the launcher's barrier. Ranks that have not reached it may still need
// answers from this rank, so this rank must keep serving messages while it waits.
void keep_library_going();

// These stop the job, for what ferry cannot do.
[[noreturn]] void refuse(std::string_view reason);
[[noreturn]] void refuse_library(std::string_view what_it_does);
[[noreturn]] void refuse_dynamic_processes();

}  // namespace ferry::rank::pmi
