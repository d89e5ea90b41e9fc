// The table of descriptors of each process. Those that other parts claim get their numbers and
// flags here.
#include <fcntl.h>

#include "image/arriving_rank.h"
#include "image/borrow.h"
#include "image/descriptors/edges.h"
#include "image/descriptors/events.h"
#include "image/descriptors/locks.h"
#include "image/descriptors/pipes.h"
#include "image/descriptors/settings.h"
#include "image/descriptors/sockets.h"
#include "image/descriptors/table.h"
#include "image/leaving_rank.h"
#include "image/parts/each_process.h"
#include "image/parts/list.h"
#include "image/proc.h"
#include "image/source/mapped_descriptors.h"

namespace ferry::image {
namespace {

bool is_file_or_directory(const std::string& link, std::string_view name) {
  struct statx status{};
  if (!name.starts_with('/')) return false;
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE, &status) != 0) return true;
  return (S_ISREG(status.stx_mode) && !is_message_queue(link, name)) || S_ISDIR(status.stx_mode);
}

std::vector<Descriptor>& descriptors_of(Image& process) {
  return process.resources.descriptors;
}

// The freeze checks this itself. A forecast does not, since a running process may be making the
// pair or ending the watch.
Result<> check_peers(int pid, const std::vector<Descriptor>& descriptors,
                     const std::vector<FdInfo>& all) {
  for (const Descriptor& descriptor : descriptors) {
    if (const auto* epoll = std::get_if<Epoll>(&descriptor.target))
      FERRY_TRY(check_watched_files(pid, descriptor.number, *epoll));
    const auto is_it = [&](const FdInfo& it) {
      return it.pid == pid && it.number == descriptor.number;
    };
    if (std::holds_alternative<PipeEnd>(descriptor.target))
      FERRY_TRY(check_other_end(*std::ranges::find_if(all, is_it), all));
    const auto* end = std::get_if<SocketEnd>(&descriptor.target);
    if (end != nullptr && end->peer != 0 &&
        std::ranges::count(all, fmt::format("socket:[{}]", end->peer), &FdInfo::name) == 0)
      return fail("it has a foreign socket (descriptor {})", descriptor.number);
  }
  return {};
}

Result<> check_nobody_waits(const TreeImage& image) {
  for (const Descriptor& descriptor : all_descriptors(image)) {
    if (const auto* listener = std::get_if<ListeningSocket>(&descriptor.target))
      FERRY_TRY(check_nobody_waits(*listener));
  }
  return {};
}

bool calls_itself(const Inspection& found, const std::string& path) {
  return std::ranges::any_of(found.processes, [&](const InspectedProcess& each) {
    return std::ranges::any_of(each.resources.descriptors, [&](const Descriptor& descriptor) {
      const auto* end = std::get_if<SocketEnd>(&descriptor.target);
      return end != nullptr && end->name == path;
    });
  });
}

struct DescriptorNeeds {
  std::vector<std::string> paths;  // that must exist there
  std::vector<ListeningSocket> listeners;
};

class DescriptorsSource : public SourcePart {
 public:
  using SourcePart::SourcePart;

  Result<> inspect(Inspection& found) override {
    std::map<int, Fd> pidfds;
    std::vector<FdInfo> seen;
    std::map<int, std::string> names;
    const auto list = [&](const InspectedProcess& each) -> Result<> {
      const int pid = each.member.host_pid;
      std::vector<int> numbers = FERRY_TRY(list_proc(pid, "fd"));
      if (found.purpose == Purpose::status) FERRY_TRY(check_served_files(pid, numbers));
      if (found.is_for_status()) names[pid] = narrow_down(found, pid, numbers);
      pidfds[pid] = FERRY_TRY(open_pidfd(pid));
      const auto ask = [&](FdInfo& one) {
        if (rank().process.identity) one.rank_started = rank().process.identity->started;
        return rank().claim(found, each.member, one);
      };
      std::ranges::move(
          FERRY_TRY(list_descriptors(each.member, pidfds[pid].get(), numbers,
                                     rank().process.external_fds, found.is_frozen(), ask)),
          std::back_inserter(seen));
      return {};
    };
    FERRY_TRY(found.for_each(list));
    const auto describe = [&](InspectedProcess& each) -> Result<> {
      const int pid = each.member.host_pid;
      std::vector<Descriptor>& descriptors = each.resources.descriptors;
      descriptors = FERRY_TRY(inspect_descriptors(pid, seen, rank().process.external_fds,
                                                  found.table, found.is_frozen()));
      if (found.purpose == Purpose::status || found.purpose == Purpose::trial)
        FERRY_TRY(check_peers(pid, descriptors, seen));
      return check_watches(pidfds[pid].get(), descriptors, found.accepted);
    };
    FERRY_TRY(found.for_each(describe));
    FERRY_TRY(found.for_each([&](InspectedProcess& each) { return name_callers(found, each); }));
    movable_ = std::move(names);
    return {};
  }

  Result<Needs> needs(const Inspection& found) override {
    DescriptorNeeds needs;
    for (const InspectedProcess& each : found.processes) {
      for (const Descriptor& descriptor : each.resources.descriptors) {
        const auto* named = std::get_if<OpenPath>(&descriptor.target);
        if (named != nullptr && !named->path.starts_with("/proc/"))
          needs.paths.push_back(named->path);
        if (const auto* listener = std::get_if<ListeningSocket>(&descriptor.target))
          needs.listeners.push_back(*listener);
      }
    }
    return Needs{encode(needs)};
  }

  Result<> capture(const Inspection& found) override {
    const auto capture_one = [](Frozen& frozen, const InspectedProcess& each,
                                Image& image) -> Result<> {
      descriptors_of(image) = each.resources.descriptors;
      FERRY_TRY(capture_edges(frozen.tracee(), frozen.pidfd(), descriptors_of(image)));
      FERRY_TRY(capture_settings(frozen.tracee(), descriptors_of(image)));
      return read_peer_pids(frozen.tracee(), descriptors_of(image));
    };
    FERRY_TRY(rank().for_each_frozen(found, capture_one));
    return rank().freezer.trace([&] {
      return find_mapped_descriptors(rank().freezer.tree(), *rank().image, found.accepted);
    });
  }

  Result<Bytes> save(Streams, TreeImage& unsent) override {
    return save_each(unsent, descriptors_of);
  }

  // Another rank of the transfer may have run a little longer than this one.
  Result<> confirm() override { return check_nobody_waits(*rank().image); }

 private:
  // The script cannot name a socket in a store, and one that the rank calls itself is not for it.
  Result<> name_callers(const Inspection& found, InspectedProcess& process) const {
    for (Descriptor& descriptor : process.resources.descriptors) {
      auto* const listener = std::get_if<ListeningSocket>(&descriptor.target);
      if (listener == nullptr || listener->temporary_directory.empty() ||
          found.accepted.has(Loss::connections))
        continue;
      if (const auto mate = found.host->mate_left_by(process.member.host_pid)) {
        listener->caller = fmt::format("rank {}", *mate);
      } else if (found.host->has_script() && !rank().process.store &&
                 !calls_itself(found, listener->path)) {
        listener->caller = "the job's script";
      }
      if (found.is_for_status() && found.next_mount == NextMount::another)
        FERRY_TRY(check_callers(*listener, ""));
    }
    return {};
  }

  // The kernel shows a lease without asking the file's server.
  Result<> check_served_files(int pid, const std::vector<int>& numbers) const {
    for (const int number : numbers) {
      const std::string name = read_link(proc_path(pid, fmt::format("fd/{}", number))).value_or("");
      if (!rank().may_be_on_file_server(name)) continue;
      FERRY_TRY(
          check_no_lease(read_proc(pid, fmt::format("fdinfo/{}", number)).value_or(""), name));
    }
    return {};
  }

  // A status leaves out the files of file servers, and a glance all files. Looking into a socket
  // keeps it open for a moment, so a glance leaves out the rest too, unless their names have
  // changed. Returns those, after the accepted losses, with which alone they may have passed.
  std::string narrow_down(Inspection& found, int pid, std::vector<int>& numbers) {
    const bool is_glance = found.purpose == Purpose::glance;
    std::string names = fmt::format("{}", fmt::join(found.accepted.names, ","));
    std::erase_if(numbers, [&](int number) {
      const std::string link = proc_path(pid, fmt::format("fd/{}", number));
      const Result<std::string> name = read_link(link);
      if (!name) return true;
      found.note(*name);
      if (is_file_or_directory(link, *name))
        return is_glance || rank().may_be_on_file_server(*name);
      names += *name;
      return false;
    });
    if (is_glance && names == movable_[pid]) numbers.clear();
    return names;
  }

  std::map<int, std::string> movable_;  // by pid, the names that last passed
};

class DescriptorsDestination : public DestinationPart {
 public:
  using DestinationPart::DestinationPart;

  Result<> fit(ByteView section) override {
    const auto needs = FERRY_TRY(decode<DescriptorNeeds>(section));
    for (const ListeningSocket& listener : needs.listeners)
      FERRY_TRY(check_callers(listener, listener.path));
    for (const std::string& path : needs.paths) {
      if (access(path.c_str(), F_OK) != 0)
        return fail_errno("it has {} open, which the destination cannot reach", path);
    }
    rank().process->external_fds = FERRY_TRY(marks_of(rank().host.external_fds));
    return {};
  }

  Result<> load(ByteView section) override {
    return load_each(section, rank().image, descriptors_of);
  }

  Result<> restore() override {
    return rank().for_each([this](RestoreTarget& target, const Image& each) {
      rank().tree.descriptors().host_pids[each.pid] = target.tracee().pid();
      return target.open_descriptors(each, sources());
    });
  }

  // The host then closes its copies, or the processes would never see the end of a pipe.
  Result<> verify() override {
    FERRY_TRY(rank().for_each([this](RestoreTarget& target, const Image& each) {
      return compare_descriptors(target.tracee().pid(), each.resources.descriptors, sources());
    }));
    rank().tree.descriptors() = {};
    rank().host.external_fds.clear();
    // Filling and closing a pipe wakes its watches, so this comes after both.
    return rank().for_each([](RestoreTarget& target, const Image& each) {
      return restore_edges(target.tracee(), each.resources.descriptors);
    });
  }

  // Until then the names have led to the source's sockets.
  Result<> publish() override {
    FERRY_TRY(rank().tree.socket_names().publish());
    return check_nobody_waits(rank().image);
  }

  void keep() override { rank().tree.socket_names().keep(); }
  void discard() override { rank().tree.socket_names().discard(); }

 private:
  DescriptorSources sources() const {
    return {rank().host.external_fds,
            *rank().files,
            rank().tree.descriptors(),
            {},
            rank().process->accepted};
  }
};

}  // namespace

StatePart descriptors_part() {
  return make_part<DescriptorsSource, DescriptorsDestination>("descriptors");
}

}  // namespace ferry::image
