#include "agent/hosting/exec_watch.h"

#include "base/timeouts/moves.h"
#include "image/proc.h"

namespace ferry::agent {

ExecWatch::ExecWatch(net::Loop& loop, net::Worker& worker, int pid)
    : worker_(worker), pid_(pid), first_(layout_of(pid)), next_look_(loop) {}

Result<ExecWatch::Layout> ExecWatch::layout_of(int pid) {
  constexpr std::size_t code_field = 26;
  const auto fields = FERRY_TRY(image::read_stat(pid));
  const Layout layout{fields.at(code_field), fields.at(code_field + 1), fields.at(code_field + 2)};
  if (layout.back() == 0) return fail("process {} shows no addresses", pid);
  return layout;
}

void ExecWatch::when_executed(const net::Task& task) {
  const auto judge = [this, task, alive = lifetime_.watch()](const Result<Layout>& now) {
    if (!alive.has_ended()) differs(first_, now) ? task() : when_executed(task);
  };
  next_look_.after(timeouts::exec_check_interval,
                   [this, judge] { worker_.run([pid = pid_] { return layout_of(pid); }, judge); });
}

}  // namespace ferry::agent
