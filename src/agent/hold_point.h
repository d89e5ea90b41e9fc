// Lets a test stop a move at a precise moment. It is off unless FERRY_HOLD_POINTS names a
// directory.
//
// Creating the file POINT there arms that point once. The first transfer that reaches it renames
// the file to POINT.held, writes its parties into it as JSON, and waits until that file is removed.
// The timeouts of the held end stop too. Those of the other end do not, but the heartbeat
// continues.
//
//   source.PHASE         before each phase; source.commit is before the consent is sent
//   departure.files      before the local files are sent, or tried in a dry run
//   source.grant         before its grant is sent
//   destination.prepare  before the booking
//   destination.copy     before it reads anything (it has no step in flush or freeze)
//   destination.commit   with the whole process, before it says that it is ready
//   destination.request  with the consent, before it asks for grants
//   arrival.check        with a grant and the files' record, before the last look at the processes
//   destination.resume   with a grant, before it tells anyone or runs the rank
//   destination.running  with the rank running, before it confirms that
//
// At the following points only the move's worker stands still, and the timeouts of both ends run.
//
//   source.snapshot      with the rank stopped and its snapshot just taken
//   source.twin-start    with the snapshot's pages sent, before the twin starts
//   source.twin-running  with the twin running, before it gets any of the log
//   source.twin-wait     with the rank frozen, before the twin gets the end of the log
//   source.comparison    while the destination ends the twin and digests its pages
//   seals.lift           before a first node removes the seals of a copy that was discarded
//   exited.discard       before a drain discards the unchanged copy of ranks that have exited
//   abort.discard        after an abort, before the move's files are removed
//
// These stop the return of local files after the job, likewise in a worker.
//
//   home.staged          with the files in the staging directory, before any has its name
//   home.step            after a name has changed
//   home.durable         at the holder, before it removes the store
//   early.staged         while the job runs, with early copies on the list and without their names
//   early.named          likewise, when they have their names and the list does not say so
//
// With FERRY_HOLD_SEED set to any text, a point now and then stops its whole thread briefly, as a
// lack of CPU would. The delays follow from that text, the point, and the count of its visits.
#pragma once

#include <fmt/format.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "base/timeouts/moves.h"
#include "net/loop.h"

namespace ferry::agent {

class HoldPoint {
 public:
  explicit HoldPoint(net::Loop& loop) : poll_(loop) {}

  // Returns false, and calls neither function, unless the point is armed.
  bool hold(std::string_view point, const std::function<std::string()>& describe, net::Task go_on) {
    const std::string held = claim(point, describe);
    if (held.empty()) return false;
    poll_.every(timeouts::hold_point_poll_interval, [this, held, go_on] {
      if (is_held(held)) return;
      poll_.after(0s, go_on);
    });
    return true;
  }

  // For a worker's thread.
  static void block(std::string_view point, const std::string& parties = "{}") {
    const std::string held = claim(point, [&] { return parties; });
    while (!held.empty() && is_held(held))
      std::this_thread::sleep_for(timeouts::hold_point_poll_interval);
  }

 private:
  static Duration draw_delay(std::string_view point) {
    // This gives rare orders of events; no gain in speed. Off, since it lengthens each freeze.
    // `make shake` sets it. See journal/shaking.md.
    static const char* const seed = std::getenv("FERRY_HOLD_SEED");
    if (seed == nullptr || point.empty()) return 0s;
    static std::mutex mutex;
    static std::map<std::string, unsigned> visits;
    const std::scoped_lock lock(mutex);
    const unsigned visit = visits[std::string(point)]++;
    std::mt19937_64 random(std::hash<std::string>()(fmt::format("{} {} {}", seed, point, visit)));
    // Some points come once for each file, so delays get rarer.
    constexpr double first_share = 0.25;
    constexpr double visits_to_halve = 16;
    const double share_delayed = first_share / (1 + visit / visits_to_halve);
    if (!std::bernoulli_distribution(share_delayed)(random)) return 0s;
    const Duration::rep most = timeouts::hold_point_delay_max.count();
    return Duration(std::uniform_int_distribution<Duration::rep>(0, most)(random));
  }

  // The path of POINT.held. Empty unless the point is armed.
  static std::string claim(std::string_view point, const std::function<std::string()>& describe) {
    std::this_thread::sleep_for(draw_delay(point));
    // This lets a fault hit an exact moment; no gain in speed. Off, since a file in that directory
    // can hold a rank frozen for good. Set it only in tests. See journal/fault-testing.md.
    static const char* const directory = std::getenv("FERRY_HOLD_POINTS");
    if (directory == nullptr || point.empty()) return "";
    const std::string armed = std::filesystem::path(directory) / point;
    const std::string claimed = armed + ".claimed";
    std::string held = armed + ".held";
    if (std::rename(armed.c_str(), claimed.c_str()) != 0) return "";
    std::ofstream(claimed) << describe();
    std::rename(claimed.c_str(), held.c_str());
    return held;
  }

  static bool is_held(const std::string& held) {
    std::error_code ignored;
    return std::filesystem::exists(held, ignored);
  }

  net::Timer poll_;
};

}  // namespace ferry::agent
