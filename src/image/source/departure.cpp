#include <thread>

#include "base/check.h"
#include "image/descriptors/locks.h"
#include "image/files/scratch.h"
#include "image/memory/pages.h"
#include "image/proc.h"
#include "image/source/frozen.h"
#include "image/source/survey.h"
#include "image/trace/tracer.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// A running process may be caught in the middle of something that soon passes.
constexpr int looks_max = 3;
constexpr Duration between_looks = 10ms;

// Even a lock that seems to last gets a few chances to go. One that outlives the patience lasts.
constexpr int stops_for_lasting_locks = 4;
constexpr Duration lock_patience = 1s;

std::vector<std::string> needed_paths(const Belongings& belongings,
                                      const std::string& scratch_path) {
  std::vector<std::string> paths;
  for (const Descriptor& descriptor : belongings.descriptors) {
    const auto* named = std::get_if<OpenPath>(&descriptor.target);
    if (named == nullptr || named->path.starts_with("/proc/") ||
        named->path.starts_with(scratch_path))
      continue;
    paths.push_back(named->path);
  }
  return paths;
}

}  // namespace

struct Departure::State {
  const Process::State& process;
  SleepWatch sleepers;
  LockWatch locks;
  std::optional<Frozen> frozen;
  std::optional<FileTable> files;
  std::optional<Image> image;
  std::optional<Tracer> tracer;  // whose end kills a process that is still frozen

  Result<> stop() {
    if (process.kept->wait_status())
      return fail("the process has ended");  // its pid may be another's

    frozen.emplace(process, FERRY_TRY(RemoteMemory::open(process.kept->pid())));
    return frozen->stop(sleepers);
  }

  // Outside any critical section, and holding no lock that another process wants.
  Result<> stop_between_locks() {
    const Instant deadline = Clock::now() + lock_patience;
    for (int stops = 1;; ++stops) {
      FERRY_TRY(stop());
      const Locking locking = FERRY_TRY(locks.locking_of(process.kept->pid()));
      if (locking == Locking::none) return {};
      if (locking == Locking::lasting && stops >= stops_for_lasting_locks) return {};
      if (Clock::now() > deadline && stops >= stops_for_lasting_locks) {
        if (locking != Locking::disputed) return {};
        return fail("it holds a file lock that another process waits for");
      }
      frozen->thaw();
      std::this_thread::sleep_for(1ms);
    }
  }

  Result<> freeze() {
    FERRY_TRY(stop_between_locks());
    Survey found = FERRY_TRY(survey(process, true));
    image = FERRY_TRY(frozen->capture(found.table));
    image->belongings = std::move(found.belongings);
    files = std::move(found.table);
    return {};
  }
};

Departure::Departure(Process& process) : state_(new State{process.state()}) {}

Departure::~Departure() = default;

Result<Manifest> Departure::inspect() {
  const Process::State& process = state_->process;
  const keeper::Identity identity = FERRY_TRY(process.identity);
  Result<Survey> found = survey(process, false);
  for (int looks = 1; !found && looks < looks_max; ++looks) {
    std::this_thread::sleep_for(between_looks);
    found = survey(process, false);
  }
  const Belongings belongings = FERRY_TRY(std::move(found)).belongings;
  state_->locks.observe(process.kept->pid());
  state_->sleepers.observe(process.kept->pid());
  const Requirements requirements{.identity = identity,
                                  .clocks = read_clocks(identity.clocks),
                                  .cpu = process.cpu,
                                  .files = belongings.files,
                                  .working_directory = belongings.working_directory,
                                  .paths = needed_paths(belongings, identity.scratch_path)};
  return Manifest{belongings.layout.private_bytes, encode(requirements)};
}

Result<> Departure::freeze() {
  FERRY_TRY(state_->process.identity);
  FERRY_CHECK(!state_->tracer);
  Result<> outcome = state_->tracer.emplace().run([this] { return state_->freeze(); });
  if (!outcome) thaw();
  return outcome;
}

Result<> Departure::send(Streams streams) {
  FERRY_CHECK(state_->image && !streams.empty());
  const int pid = state_->process.kept->pid();
  Stream& stream = *streams.front();
  FERRY_TRY(state_->files->sync());
  FERRY_TRY(send_message(stream, *state_->image));
  FERRY_TRY(send_folder(stream, seen_by(pid, state_->process.identity->scratch_path)));
  const auto wanted = FERRY_TRY(receive_message<std::vector<FileIndex>>(stream));
  FERRY_TRY(state_->files->send(stream, wanted));
  return send_pages(pid, state_->frozen->memory(), state_->image->belongings.layout, streams);
}

void Departure::thaw() {
  if (state_->frozen) state_->tracer->run([this] { state_->frozen->thaw(); });
  state_->tracer.reset();  // which also lets go of a thread that never stopped
  state_->frozen.reset();
  state_->image.reset();
}

}  // namespace ferry::image
