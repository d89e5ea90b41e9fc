#include "cli/server_caches.h"

#include <fcntl.h>
#include <unistd.h>

#include <deque>

#include "base/catching.h"
#include "base/log.h"
#include "base/thread_without_signals.h"
#include "base/timeouts/commands.h"
#include "cli/launch/own_host.h"
#include "image/files/client_cache.h"
#include "image/files/mounts.h"
#include "image/local/paths.h"
#include "image/local/root_links.h"
#include "image/local/status.h"

namespace ferry::cli {
namespace {

namespace local = image::local;

// Directories near the top come first. It enters no other mount.
void refresh_tree(const std::string& top, const image::Mounts& mounts) {
  std::set<image::FileId> done;
  image::revalidate(top, done);
  for (std::deque pending{top}; !pending.empty(); pending.pop_front()) {
    const Fd directory = open_file(pending.front(), O_RDONLY | O_DIRECTORY).value_or(Fd());
    for (const auto& name :
         local::list_names(directory.get()).value_or(std::vector<local::Name>())) {
      const std::string path = local::joined(pending.front(), name.text);
      if (image::mount_at(path, mounts)->point == path) continue;
      image::revalidate(path, done);
      const auto status = local::status_at(directory.get(), name.text);
      if (status && S_ISREG(status->mode)) image::drop_pages(path);
      if (status && S_ISDIR(status->mode)) pending.push_back(path);
    }
  }
}

void refresh_trees(const std::set<std::string>& directories, const image::Mounts& mounts) {
  for (const std::string& directory : directories) {
    const std::string real = local::real_path_of(directory);
    if (image::has_client_cache(image::type_at(real, mounts))) refresh_tree(real, mounts);
  }
}

}  // namespace

void ServerCaches::add(const protocol::history::Event& event) {
  const auto* const move = std::get_if<protocol::move::Outcome>(&event.content);
  if (move != nullptr && move->arrived()) left_nodes_.insert(move->source);
}

void ServerCaches::refresh(const protocol::JobSpec& spec) {
  if (left_nodes_.empty() || spec.agents.launcher == protocol::Launcher::stand_in) return;
  const Duration lifetime = image::client_cache_lifetime(getpid()).value_or(0s);
  const std::vector<NodeId> own = nodes_on_this_host(spec.nodes);
  const auto is_here = [&](NodeId node) {
    return std::ranges::count(own, node) > 0 ||
           spec.nodes.at(node).address.ip_at_launch.starts_with("127.");
  };
  if (lifetime == 0s || std::ranges::none_of(left_nodes_, is_here)) return;
  std::set<std::string> directories;
  for (const protocol::Part& part : spec.parts) directories.insert(part.working_directory);
  const auto is_done = std::make_shared<std::atomic<bool>>(false);
  const Result<> started = catching([&]() -> Result<> {
    start_thread_without_signals([is_done, directories,
                                  mounts = FERRY_TRY(image::read_mounts(getpid()))] {
      *is_done =
          catching([&] { return refresh_trees(directories, mounts), Result<>(); }).has_value();
    }).detach();
    return {};
  });
  if (!started)
    log_warning("waiting for this host's caches to expire: {}", started.error().message);
  net::Timer poll(loop_);
  poll.every(timeouts::stop_poll_interval, [this] { loop_.stop(); });
  for (const Instant end = Clock::now() + lifetime;
       !*is_done && !is_interrupted_ && Clock::now() < end;)
    loop_.run();
}

}  // namespace ferry::cli
