#include <fcntl.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include "base/check.h"
#include "image/destination/fit.h"
#include "image/destination/local_copy.h"
#include "image/destination/target_tree.h"
#include "image/destination/twin_host.h"
#include "image/files/client_cache.h"
#include "image/files/names.h"
#include "image/files/old_pages.h"
#include "image/memory/near_memory.h"
#include "image/memory/page_stream.h"
#include "image/proc.h"
#include "image/replay/twin_filter.h"
#include "image/trace/tracer.h"
#include "image/wire.h"

namespace ferry::image {
namespace {

// On one machine the clocks continue exactly. Between two machines they lose the time that the
// manifest took to arrive.
keeper::Identity identity_here(const Requirements& requirements) {
  keeper::Identity identity = requirements.identity;
  if (requirements.files.boot_id != boot_id())
    identity.clocks = offsets_to_continue(requirements.clocks);
  return identity;
}

// If memory runs out, the kernel kills a process. That must be the restore target, whose rank can
// continue at its source, and not a rank that has no other copy.
constexpr std::string_view first_to_be_killed = "1000";

void adjust_kill_order(int pid, std::string_view adjustment) {
  if (const auto file = open_file(proc_path(pid, "oom_score_adj"), O_WRONLY))
    std::ignore = write_all(file->get(), as_bytes(adjustment));
}

// For the open files that have lost their names, and have a further hard link.
void find_other_names(std::vector<File>& files, const GroupFiles& group) {
  for (File& file : files) {
    if (file.kind != FileKind::named || !is_unlinked(file.path)) continue;
    const FileId id{file.device, file.stamp.inode};
    const auto copy = std::ranges::find(group.copied, id, &local::CopiedFile::source);
    if (copy == group.copied.end()) continue;
    file.path = copy->path;
    file.carried = true;
  }
}

}  // namespace

struct Restorer::State {
  std::shared_ptr<LocalCopy> local_copy;  // if it needs one; outlasts the process
  std::unique_ptr<Process::State> process = std::make_unique<Process::State>();
  std::string last_warning;  // once the process has been released
  std::vector<ExternalFd> external_fds;
  FreeMemory free_memory;
  SpaceBooking space;
  SpaceBooking trial_space;  // of a dry run
  Bytes disks;
  std::uint64_t origin = 0;  // see map_after_move()
  std::uint64_t room_for_files = UINT64_MAX;
  bool has_mounted_copy = false;
  std::optional<FileRestorer> files;
  TargetTree tree{*process};
  NodeMap node_map;
  std::vector<int> pids;           // of all its processes, once there is an image
  std::optional<TreeImage> image;  // once all has been received
  Tracer tracer;                   // whose end kills a process that was not released
  std::optional<TwinHost> twin;    // from the snapshot until the digests
  bool has_had_twin = false;
  bool may_have_run = false;

  Result<> start_restore_target(const HostResources& host_resources,
                                const Requirements& requirements) {
    if (requirements.lineage.empty()) return fail("the manifest has no process");
    auto [ours, theirs] = FERRY_TRY(make_socket_pair(SOCK_SEQPACKET));
    HostResources bare{.cpus = host_resources.cpus,
                       .scratch_directory = host_resources.scratch_directory,
                       .system_changes = host_resources.system_changes,
                       .watches_fuse = host_resources.watches_fuse};
    bare.external_fds.push_back({0, std::move(theirs)});
    process->kept = FERRY_TRY(
        Kept::start({.identity = *process->identity}, bare,
                    exec_settings_for(requirements.lineage.front().mmap_base, hard_stack_limit())));
    adjust_kill_order(process->kept->pid(), first_to_be_killed);
    free_memory = host_resources.free_memory;
    files.emplace(*process, free_memory);
    node_map = NodeMap(requirements.memory.topology, read_topology(process->cpus));
    return tracer.run(
        [&, &socket = ours] { return tree.start(requirements.lineage, std::move(socket)); });
  }

  // Takes the offer if the process would find other directories here.
  Result<> join_local_copy(const std::optional<LocalOffer>& offer, local::Scope scope) {
    if (!offer) return {};
    origin = offer->id;
    const local::Disks here = FERRY_TRY(local::describe_disks());
    if (!offer->has_store && local::unshared_points(here, offer->disks).empty()) return {};
    scope.group = offer->group;
    local_copy = LocalCopy::find_or_add(offer->id, scope);
    disks = encode(here);
    return {};
  }

  Result<> mount_local_copy() {
    if (!local_copy || std::exchange(has_mounted_copy, true)) return {};
    const int keeper_pid = process->kept->keeper_pid();
    FERRY_TRY(local_copy->mount_for(keeper_pid));
    process->first_mounts = FERRY_TRY(read_mounts(keeper_pid));
    return {};
  }

  Result<GroupFiles> open_local_copy() {
    if (!local_copy) return GroupFiles{origin};
    GroupFiles group{origin, FERRY_TRY(local_copy->copied_files()), local_copy->own_rules()};
    FERRY_TRY(mount_local_copy());
    process->warnings.merge(local_copy->warnings());
    return group;
  }

  Result<> for_each(const TreeImage& of,
                    const std::function<Result<>(RestoreTarget&, const Image&)>& step) {
    return tracer.run([&] { return tree.for_each(of, step); });
  }

  Result<> receive_sparse_blocks(Stream& stream, RestoreTarget& restore_target) {
    const auto blocks = FERRY_TRY(receive_message<Ranges>(stream));
    if (blocks.empty()) return {};
    return tracer.run([&] { return restore_target.keep_pages_small(blocks); });
  }

  Result<> receive_ahead(Layout& early, Streams streams, const NearMemory&) {
    FERRY_TRY(tracer.run([&] { return tree.main().make_early_room(std::move(early), *files); }));
    return receive_sparse_blocks(*streams.front(), tree.main());
  }

  Result<> receive_ahead(LocalPass, Streams streams, const NearMemory&) {
    if (!local_copy) return fail("the source has sent local files that nobody has asked for");
    return local_copy->receive(
        *streams.front(), [gauge = free_memory, room = std::exchange(room_for_files, UINT64_MAX)] {
          return gauge ? std::min(gauge(), room) : room;
        });
  }

  Result<> receive_ahead(const LocalTrial& trial, Streams streams, const NearMemory&) {
    trial_space = FERRY_TRY(book_local_files(trial.roots, *process->kept, room_for_files));
    return send_message(*streams.front(), true);
  }

  Result<> receive_ahead(PrecopyRound, Streams streams, const NearMemory& near) {
    FERRY_TRY(receive_pages(tree.main().memory(), near, streams));
    return send_message(*streams.front(), true);
  }

  Result<> receive_ahead(ReplayRequest, Streams streams, const NearMemory&) {
    const Result<> supported = check_twin_filter_support();
    return send_message(*streams.front(), supported ? std::string() : supported.error().message);
  }

  Result<> receive_ahead(Snapshot& snapshot, Streams streams, const NearMemory& near) {
    if (std::exchange(has_had_twin, true)) return fail("the source has sent a second snapshot");
    FERRY_TRY(mount_local_copy());
    Stream& stream = *streams.front();
    FERRY_TRY(
        twin.emplace(*process, tree.main(), tracer, std::move(snapshot), free_memory).make_room());
    FERRY_TRY(receive_sparse_blocks(stream, tree.main()));
    FERRY_TRY(receive_pages(tree.main().memory(), near, streams));
    FERRY_TRY(drop_given_up_pages(stream));
    return send_message(stream, FERRY_TRY(twin->start()));
  }

  Result<> receive_ahead(const LogChunk& chunk, Streams streams, const NearMemory&) {
    if (!twin) return fail("the source has sent a log without a snapshot");
    return send_message(*streams.front(), FERRY_TRY(twin->receive(*streams.front(), chunk)));
  }

  Result<> receive_ahead(const DigestRequest& request, Streams streams, const NearMemory&) {
    if (!twin) return fail("the source has asked for digests without a snapshot");
    const Prediction prediction = FERRY_TRY(twin->finish(request));
    twin.reset();
    return send_message(*streams.front(), prediction);
  }

  // No twin may run once the image has come.
  Result<> receive_ahead(TreeImage& frozen, Streams, const NearMemory&) {
    if (twin) return fail("the source has sent the image while the twin runs");
    image = std::move(frozen);
    return {};
  }

  // Takes in whatever comes ahead of the image.
  Result<TreeImage> await_image(Streams streams, const NearMemory& near) {
    while (!image) {
      Stage stage = FERRY_TRY(receive_message<Stage>(*streams.front()));
      FERRY_TRY(std::visit([&](auto& next) { return receive_ahead(next, streams, near); }, stage));
    }
    return *std::exchange(image, std::nullopt);
  }

  Result<> drop_given_up_pages(Stream& stream) {
    const auto given_up = FERRY_TRY(receive_message<Ranges>(stream));
    if (given_up.empty()) return {};
    return tracer.run([&] { return tree.main().drop_pages(given_up); });
  }

  Result<> make_room(const TreeImage& frozen) {
    FERRY_TRY(tracer.run([&] { return tree.complete(frozen); }));
    pids = tree.host_pids();
    return for_each(frozen, [&](RestoreTarget& restore_target, const Image& each) -> Result<> {
      FERRY_TRY(
          raise_limits(restore_target.tracee().pid(), each.attributes.limits, process->accepted));
      return restore_target.make_room(each, *files, tree.open_files());
    });
  }

  Result<> receive_memory(const TreeImage& frozen, Streams streams, const NearMemory& near) {
    for (const Image& each : frozen.processes) {
      FERRY_TRY(receive_sparse_blocks(*streams.front(), tree.process(each)));
      FERRY_TRY(receive_pages(tree.process(each).memory(), near, streams));
    }
    return drop_given_up_pages(*streams.front());
  }

  Result<> make_ready(const TreeImage& frozen, const GroupFiles& group) {
    FERRY_TRY(
        tracer.run([&] { return tree.finish(frozen, *files, group, external_fds, node_map); }));
    FERRY_TRY(for_each(frozen, &RestoreTarget::compare_memory));
    FERRY_TRY(for_each(frozen, &RestoreTarget::take_available_locks));
    // Before the vote, after which its death would stop the job.
    for (const int pid : pids)
      adjust_kill_order(pid, read_proc(getpid(), "oom_score_adj").value_or("0"));
    FERRY_TRY(for_each(frozen, &RestoreTarget::make_ready));
    return files->restrict_access();
  }

  Result<> take_remaining_locks(const LockNews& news) {
    return for_each(*image, [&](RestoreTarget& restore_target, const Image&) -> Result<> {
      std::string warning = FERRY_TRY(restore_target.take_remaining_locks(news));
      if (!warning.empty()) process->warnings.insert(std::move(warning));
      return {};
    });
  }
};

Restorer::Restorer(std::unique_ptr<State> state) : state_(std::move(state)) {}

Restorer::~Restorer() = default;

Result<std::unique_ptr<Restorer>> Restorer::prepare(const Manifest& manifest,
                                                    HostResources host_resources) {
  const auto requirements = FERRY_TRY(decode<Requirements>(manifest.requirements));
  auto state = std::make_unique<State>();
  Process::State& process = *state->process;
  process.identity = identity_here(requirements);
  FERRY_TRY(check_fit(requirements));
  process.accepted = requirements.accepted;
  process.warnings = {host_resources.cpu_warning};
  process.warnings.erase("");
  process.external_fds = FERRY_TRY(marks_of(host_resources.external_fds));
  process.cpus = host_resources.cpus;
  process.first_mounts = FERRY_TRY(read_mounts(getpid()));
  process.cpu = needs_after_running_here(requirements.cpu);
  if (const auto started = state->start_restore_target(host_resources, requirements); !started) {
    return fail("at the destination: {}", started.error().message);
  }
  FERRY_TRY(check_host(requirements.host, process));
  FERRY_TRY(check_thread_ids_fit(requirements, *process.kept));
  FERRY_TRY(state->join_local_copy(requirements.local, host_resources.local_scope));
  state->space = FERRY_TRY(book_files(requirements, *process.kept, state->local_copy != nullptr));
  state->external_fds = std::move(host_resources.external_fds);
  return std::make_unique<Restorer>(std::move(state));
}

Bytes Restorer::disks() const {
  return state_->disks;
}

int Restorer::pid() const {
  return state_->process->main_host_pid;
}

std::uint64_t Restorer::file_memory_bytes() const {
  return state_->space.memory_bytes;
}

std::string Restorer::warning() const {
  if (!state_->process) return state_->last_warning;
  return fmt::format("{}", fmt::join(state_->process->warnings, "; "));
}

// A twin may have caused the failure, so the move is worth another attempt here without one.
Result<> Restorer::receive(Streams streams, std::uint64_t room_for_files) {
  FERRY_CHECK(!streams.empty());
  state_->room_for_files = room_for_files;
  Result<> outcome = receive_and_rebuild(streams);
  if (!outcome && state_->has_had_twin) outcome.error().transient = true;
  state_->twin.reset();
  return outcome;
}

Result<> Restorer::receive_and_rebuild(Streams streams) {
  State& state = *state_;
  Stream& stream = *streams.front();
  const NearMemory near(state.process->cpus, state.node_map);
  TreeImage image = FERRY_TRY(state.await_image(streams, near));
  const GroupFiles group = FERRY_TRY(state.open_local_copy());
  find_other_names(image.files.files, group);
  revalidate_paths(image.files);
  FERRY_TRY(state.files->receive(stream, image.files));
  FERRY_TRY(check_no_old_pages(state.process->kept->pid(), image.files.files,
                               state.process->identity->started, state.process->accepted));
  state.space.promises.clear();
  FERRY_TRY(state.make_room(image));
  FERRY_TRY(state.receive_memory(image, streams, near));
  if (state.local_copy) FERRY_TRY(state.local_copy->sync());
  FERRY_TRY(state.make_ready(image, group));
  state.external_fds.clear();
  state.image = std::move(image);
  return {};
}

Result<> Restorer::block_lock_calls(const std::set<std::uint64_t>& inodes) {
  Process::State& process = *state_->process;
  return process.lock_gate.block(process.kept->keeper_pid(), inodes);
}

// Nothing but SIGKILL ends a stop by ptrace.
bool Restorer::is_whole() const {
  return std::ranges::all_of(state_->pids, [](int pid) {
    const Result<std::string> status = read_proc(pid, "status");
    return status && value_after(*status, "State").starts_with('t');
  });
}

bool Restorer::needs_source_locks() const {
  return std::ranges::any_of(state_->image->processes, [this](const Image& each) {
    return state_->tree.process(each).needs_source_locks();
  });
}

Result<> Restorer::share_locks(const LockNews& news) {
  return state_->for_each(*state_->image, [&](RestoreTarget& restore_target, const Image&) {
    restore_target.share_remaining_locks(news);
    return Result<>();
  });
}

bool Restorer::may_have_run() const {
  return state_->may_have_run;
}

Result<> Restorer::publish() {
  FERRY_CHECK(state_->image && state_->process);
  FERRY_TRY(state_->files->check_names());
  return state_->local_copy ? state_->local_copy->activate() : Result<>();
}

void Restorer::keep_files() {
  State& state = *state_;
  if (!state.files) return;
  if (state.local_copy) state.process->store = state.local_copy->commit();
  state.files.reset();
}

Result<std::unique_ptr<Process>> Restorer::release(const LockNews& news) {
  State& state = *state_;
  FERRY_CHECK(state.image && state.process);
  if (state.local_copy)
    FERRY_TRY(state.tracer.run([&] { return state.tree.meet_companions(*state.image); }));
  const Result<> locked = state.take_remaining_locks(news);
  if (locked && !is_whole()) return fail("the rank's new process was killed");
  state.may_have_run = true;
  keep_files();
  FERRY_TRY(locked);
  FERRY_TRY(state.tracer.run([&] { return state.tree.let_go(); }));
  state.last_warning = warning();
  return std::make_unique<Process>(std::move(state.process));
}

}  // namespace ferry::image
