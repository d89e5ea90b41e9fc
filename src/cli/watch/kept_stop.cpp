#include "cli/watch/kept_stop.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/codec.h"
#include "base/timeouts/job.h"
#include "base/timeouts/rejoin.h"
#include "cli/status/inquiry.h"

namespace ferry::cli {
namespace {

// True if nothing is left to do. Spares alone would end, and the ranks would run on.
Result<bool> try_to_stop(const Contact& contact, Incarnation launcher) {
  const protocol::tree::Overview overview = FERRY_TRY(inquire(contact));
  const auto& ending = overview.facts.ending;
  if (overview.facts.launcher > launcher) return true;
  if (ending) return ending->binding && !ending->has_missed_ranks;
  if (std::ranges::none_of(overview.ranks,
                           [](const auto& rank) { return rank.accounted && !rank.exited; }))
    return false;
  const protocol::StopRequest request{
      {128 + SIGTERM, "the job was stopped by a launcher that had been cut off from its ranks"}};
  FERRY_TRY(ask_in_touch(contact, overview, net::Topic::stop, encode(request)));
  return false;
}

}  // namespace

Result<> keep_stop(Incarnation launcher) {
  const std::string input = FERRY_TRY(read_to_end(STDIN_FILENO));
  const auto [job, key, nodes] = FERRY_TRY(decode<agent::StopHandover>(as_bytes(input)));
  const Contact contact{
      agent::format_job_id(job), {job, FERRY_TRY(net::Key::from_hex(key))}, nodes};
  const Instant limit = Clock::now() + timeouts::default_unattended;
  while (Clock::now() < limit && !try_to_stop(contact, launcher).value_or(false) &&
         !is_over(contact))
    std::this_thread::sleep_for(timeouts::watch_poll_interval);
  return {};
}

}  // namespace ferry::cli
