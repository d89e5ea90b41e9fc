#include "cli/script/job_shape.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/installation.h"
#include "base/log.h"
#include "base/spawn.h"
#include "base/timeouts/rejoin.h"
#include "cli/launch/allocation_notes.h"
#include "cli/script/script_environment.h"
#include "scheduler/allocation.h"
#include "scheduler/members.h"
#include "scheduler/split.h"
#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

constexpr const char* shape_subject = "shape";

// A job that is requeued keeps its id, and two clusters may share a home.
std::string heading(Shape shape, int starts_ago = 0) {
  constexpr std::array names{"undecided", "whole", "splitting", "split"};
  return fmt::format("{} {} {}\n", scheduler::variable("SLURM_CLUSTER_NAME"),
                     scheduler::restart_count() - starts_ago,
                     names.at(static_cast<std::size_t>(shape)));
}

void say_that_job_is_whole(std::string_view reason) {
  say_to_script("the job stays in one allocation, so a preemption ends it: " + std::string(reason));
}

Result<Fd> lock_shape() {
  Fd lock = FERRY_TRY(open_allocation_note(scheduler::own_allocation(), "shape-lock"));
  struct flock all{.l_type = F_WRLCK};
  if (TEMP_FAILURE_RETRY(fcntl(lock.get(), F_OFD_SETLKW, &all)) != 0)
    return fail_errno("cannot lock a file in $FERRY_HOME");
  return lock;
}

// It leaves at once for a process that is nobody's child, since a script may wait for all of its
// own. That one has the lock until it has decided.
Result<> start_tender(const ShapeNote& note) {
  const Fd nothing = FERRY_TRY(open_file("/dev/null", O_RDWR));
  const pid_t pid = FERRY_TRY(
      spawn({{own_executable(), "keep", "--tend"}, {note.lock(), nothing.get(), STDERR_FILENO}}));
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  return {};
}

}  // namespace

Fd open_errors_of_script(const std::string& path) {
  return open_file(path, O_WRONLY | O_APPEND | O_NONBLOCK).value_or(Fd());
}

void say_to_script(std::string_view text) {
  struct stat status{};
  if (fstat(STDERR_FILENO, &status) != 0 || !S_ISCHR(status.st_mode) || isatty(STDERR_FILENO) != 0)
    return say("{}", text);
  const Result<scheduler::JobFacts> job = scheduler::facts_of_job(scheduler::own_allocation());
  const Fd file = open_errors_of_script(job ? job->error_file : "");
  if (!write_all(file.get(), as_bytes(fmt::format("ferry: {}\n", text)))) say("{}", text);
}

// Without its note, a job that has been split would pass for one that has lost nodes.
Result<ShapeNote> ShapeNote::open() {
  if (!is_script_of_ferry_sbatch()) return ShapeNote();
  for (bool has_told = false;; has_told = true) {
    Result<ShapeNote> note = lock_shape().and_then(read);
    if (note) return note;
    const Result<scheduler::Roster> roster = scheduler::await_roster(scheduler::own_allocation());
    if (roster && roster->members.empty()) return note;
    if (!has_told) say("waiting for $FERRY_HOME: {}", note.error().message);
    std::this_thread::sleep_for(timeouts::members_poll_interval);
  }
}

Result<ShapeNote> ShapeNote::read(Fd lock) {
  const std::string first = scheduler::own_allocation();
  const std::string text = FERRY_TRY(read_allocation_record(first, shape_subject));
  ShapeNote note;
  note.lock_ = std::move(lock);
  note.shape_ = Shape::undecided;
  note.has_waited_in_vain_ = text.starts_with(heading(Shape::splitting, 1));
  for (const Shape shape : {Shape::whole, Shape::splitting, Shape::split}) {
    if (text.starts_with(heading(shape))) note.shape_ = shape;
  }
  if (note.shape_ == Shape::splitting || note.shape_ == Shape::split) {
    setenv(scheduler::sbatch_variable, first.c_str(), 1);
    setenv(scheduler::terms_variable, text.substr(heading(note.shape_).size()).c_str(), 1);
  }
  return note;
}

Result<> ShapeNote::write(Shape shape, const std::string& terms) {
  FERRY_TRY(
      write_allocation_note(scheduler::own_allocation(), shape_subject, heading(shape) + terms));
  shape_ = shape;
  return {};
}

void ShapeNote::keep_whole(std::string_view reason) {
  if (shape_ == Shape::whole || shape_ == Shape::split) return;
  say_that_job_is_whole(reason);
  if (const Result<> noted = write(Shape::whole); !noted) say("{}", noted.error().message);
}

Shape learn_shape() {
  if (!scheduler::allocation_of_ferry_sbatch().empty()) return Shape::split;
  const Result<ShapeNote> note = ShapeNote::open();
  if (!note || note->is_undecided()) return Shape::undecided;
  return note->shape() == Shape::whole ? Shape::whole : Shape::split;
}

Result<> restart_tender_unless(const std::function<bool()>& lives) {
  if (lives()) return {};
  const ShapeNote note = FERRY_TRY(ShapeNote::open());
  if (note.is_undecided() || note.shape() == Shape::whole || lives()) return {};
  say("`ferry keep --tend` has died, and runs again");
  return start_tender(note);
}

Shape decide_shape() {
  const auto decide = []() -> Result<bool> {
    if (ShapeNote note = FERRY_TRY(ShapeNote::open()); note.is_undecided()) {
      if (scheduler::in_step()) note.keep_whole("its first launch is within a step");
      if (note.is_undecided()) FERRY_TRY(start_tender(note));
    }
    ShapeNote note = FERRY_TRY(ShapeNote::open());
    if (note.is_undecided()) note.keep_whole("`ferry keep --tend` has ended too soon");
    return note.shape() == Shape::split || note.shape() == Shape::splitting;
  };
  const Result<bool> is_split = decide();
  if (!is_split) say_that_job_is_whole(is_split.error().message);
  return is_split == true ? Shape::split : Shape::whole;
}

}  // namespace ferry::cli
