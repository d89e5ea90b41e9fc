#include "agent/home/early_rounds.h"

#include "base/log.h"
#include "base/timeouts/home.h"

namespace ferry::agent::home {
namespace {

// So the looks at a store of many files take a small part of a core.
constexpr int pause_per_look = 100;

Duration cpu_time_of_this_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

EarlyRounds::EarlyRounds(net::Loop& loop, JobId job, Authority authority, FindHome find_home)
    : loop_(loop),
      job_(job),
      authority_(authority),
      find_home_(std::move(find_home)),
      worker_(loop, net::ThreadStart::with_first_work),
      next_(loop) {}

void EarlyRounds::note_stores(const Stores& stores) {
  const auto known = std::exchange(roots_, {});
  for (const auto& store : stores) {
    for (std::size_t index = 0; index < store->roots().size(); ++index) {
      const image::local::StoredRoot& stored = store->roots()[index];
      if (stored.is_file || stored.is_hidden) continue;
      const auto root = known.find(stored.directory);
      roots_[stored.directory] =
          root != known.end()
              ? root->second
              : std::make_shared<Root>(store, index,
                                       std::make_shared<image::home::EarlySender>(stored),
                                       Clock::now() + timeouts::early_interval);
    }
  }
  if (!is_busy_) take_next();
}

std::optional<FirstNode> EarlyRounds::home_of(const Root& root) const {
  const auto store = root.store.lock();
  if (!store || store->is_parted()) return std::nullopt;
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
      [sender = root->sender]() -> Result<std::pair<bool, Duration>> {
        const Duration began = cpu_time_of_this_thread();
        const bool has_news = FERRY_TRY(sender->look());
        return std::pair(has_news, cpu_time_of_this_thread() - began);
      },
      [this, root](const Result<std::pair<bool, Duration>>& found) {
        const Duration pause = found ? found->second * pause_per_look : timeouts::early_retry;
        root->next_look = Clock::now() + std::max(pause, timeouts::early_interval);
        if (!found || !found->first) return take_next();
        next_.after(timeouts::early_quiet, [this, root] { ship(root); });
      });
}

void EarlyRounds::ship(const std::shared_ptr<Root>& root) {
  const std::optional<FirstNode> home = home_of(*root);
  if (!home) return finish(root, fail("the group is moving"));
  shipment_.emplace(
      loop_, worker_, authority_, *home, Bring{.job = job_, .is_early = true},
      [sender = root->sender](Stream& stream) { return sender->send(stream); }, net::Packets::usual,
      [this, root](const Result<Summary>& answer) {
        next_.after(0s, [this, root, answer] { finish(root, answer); });
      });
}

void EarlyRounds::finish(const std::shared_ptr<Root>& root, const Result<Summary>& answer) {
  shipment_.reset();
  if (!answer) {
    log_debug("files: no early copies: {}", answer.error().message);
    root->next_look = std::max(root->next_look, Clock::now() + timeouts::early_retry);
  }
  worker_.run(
      [sender = root->sender, taken = answer.value_or(Summary()).paths] { sender->finish(taken); });
  take_next();
}

}  // namespace ferry::agent::home
