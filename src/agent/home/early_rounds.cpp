#include "agent/home/early_rounds.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "base/timeouts/home.h"

namespace ferry::agent::home {
namespace {

// A job whose every file is outdated must not fill its own log.
constexpr std::size_t files_in_a_line_max = 5;
constexpr std::size_t lines_max = 100;
// Of rounds in a row. A move or the end of the job fails fewer.
constexpr std::size_t refusals_in_silence_max = 6;

}  // namespace

void EarlyHost::tell_of_outdated(const std::string& node, std::vector<std::string> files) const {
  const std::size_t more = files.size() - std::min(files.size(), files_in_a_line_max);
  files.resize(files.size() - more);
  tell_user(fmt::format(
      "a script on {} finds an old version or none of {}{}; the ranks' files come at the "
      "job's end at the latest",
      node, fmt::join(files, ", "), more > 0 ? fmt::format(" and {} more", more) : ""));
}

EarlyRounds::EarlyRounds(net::Loop& loop, JobId job, Authority authority, EarlyHost host,
                         FindHome find_home)
    : loop_(loop),
      job_(job),
      authority_(authority),
      host_(std::move(host)),
      find_home_(std::move(find_home)),
      worker_(loop, net::ThreadStart::with_first_work),
      next_(loop),
      move_check_(loop) {}

void EarlyRounds::note_stores(const Stores& stores) {
  const auto known = std::exchange(roots_, {});
  for (const auto& store : stores) {
    for (std::size_t index = 0; index < store->roots().size(); ++index) {
      const image::local::StoredRoot& stored = store->roots()[index];
      if (stored.is_file || stored.is_hidden) continue;
      const auto root = known.find(stored.directory);
      roots_[stored.directory] =
          root != known.end() ? root->second
                              : std::make_shared<Root>(store, index,
                                                       std::make_shared<image::home::EarlySender>(
                                                           stored, host_.free_memory_bytes),
                                                       Clock::now() + timeouts::early_interval);
    }
  }
  if (!is_busy_) take_next();
}

std::optional<FirstNode> EarlyRounds::home_of(const Root& root) const {
  const auto store = root.store.lock();
  if (!store || store->is_parted() || host_.is_moving()) return std::nullopt;
  const image::local::StoredRoot& stored = store->roots()[root.index];
  if (!roots_.contains(stored.directory) ||
      (stored.record.was_unused && store->is_still_empty(stored)))
    return std::nullopt;
  return find_home_(*store, stored);
}

void EarlyRounds::take_next() {
  is_busy_ = false;
  if (roots_.empty()) return next_.cancel();
  const auto first =
      std::ranges::min_element(roots_, {}, [](const auto& each) { return each.second->next_look; });
  next_.at(first->second->next_look, [this, root = first->second] { look(root); });
}

void EarlyRounds::look(const std::shared_ptr<Root>& root) {
  root->next_look = Clock::now() + timeouts::early_interval;
  if (!home_of(*root)) return take_next();
  is_busy_ = true;
  worker_.run(
      [sender = root->sender, ranks = host_.rank_processes()] { return sender->look(ranks); },
      [this, root](const Result<image::home::EarlySender::Look>& found) {
        const Duration pause = found ? found->pause : timeouts::early_retry;
        root->next_look = Clock::now() + std::max(pause, timeouts::early_interval);
        if (!found || !found->has_news) return take_next();
        next_.after(timeouts::early_quiet, [this, root] { ship(root); });
      });
}

void EarlyRounds::ship(const std::shared_ptr<Root>& root) {
  const std::optional<FirstNode> home = home_of(*root);
  if (!home) return finish(root, "", fail("the group is moving"));
  const auto finish_soon = [this, root, node = home->name](const Result<Summary>& answer) {
    next_.after(0s, [this, root, node, answer] { finish(root, node, answer); });
  };
  shipment_.emplace(
      loop_, worker_, authority_, *home,
      Bring{.job = job_, .early_root = root->store.lock()->roots()[root->index].record.root},
      [sender = root->sender](Stream& stream) { return sender->send(stream); }, net::Packets::usual,
      finish_soon);
  move_check_.every(timeouts::early_yield, [this, finish_soon] {
    if (host_.is_moving()) finish_soon(fail("a move needs the link"));
  });
}

void EarlyRounds::finish(const std::shared_ptr<Root>& root, const std::string& node,
                         const Result<Summary>& answer) {
  move_check_.cancel();
  const bool was_refused =
      !answer && shipment_ && shipment_->has_reached_agent() && !host_.is_moving();
  shipment_.reset();
  root->refusals = was_refused ? root->refusals + 1 : 0;
  if (const auto store = root->store.lock(); store && root->refusals == refusals_in_silence_max)
    host_.tell_of_outdated(
        node, {fmt::format("the files in {} ({})", store->roots()[root->index].record.root,
                           answer.error().message)});
  if (!answer) {
    log_debug("files: no early copies: {}", answer.error().message);
    root->next_look = std::max(root->next_look, Clock::now() + timeouts::early_retry);
  }
  worker_.run(
      [sender = root->sender]() -> Result<std::vector<std::string>> { return sender->finish(); },
      [this, node](const Result<std::vector<std::string>>& outdated) {
        if (outdated && !outdated->empty() && ++told_ <= lines_max)
          host_.tell_of_outdated(node, *outdated);
        take_next();
      });
}

}  // namespace ferry::agent::home
