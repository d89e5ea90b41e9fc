#include "cli/logging/logging.h"

#include <sched.h>
#include <spdlog/async_logger.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/details/thread_pool.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <future>

#include "agent/contact.h"
#include "base/catching.h"
#include "base/thread_without_signals.h"
#include "base/time.h"
#include "base/timeouts/job.h"
#include "cli/logging/log_file.h"
#include "image/proc.h"

namespace ferry::cli {
namespace {

using spdlog::details::log_msg;
using spdlog::details::thread_pool;

constexpr std::uint64_t file_bytes_max = 4 * mebibyte;
constexpr std::size_t line_bytes_max = 2 * kibibyte;
constexpr std::size_t queued_lines_max = 1024;

// Both in the order of LogLevel.
constexpr std::array<std::string_view, 6> level_names = {"debug", "info",     "warning",
                                                         "error", "critical", "off"};
constexpr std::array spdlog_levels = {spdlog::level::debug,    spdlog::level::info,
                                      spdlog::level::warn,     spdlog::level::err,
                                      spdlog::level::critical, spdlog::level::off};

// All but count_flushes() runs on the pool's one thread.
class FileSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  FileSink(LogFile file, thread_pool& pool, bool reports_failure)
      : file_(std::move(file)), pool_(pool), reports_failure_(reports_failure) {}

  std::uint64_t count_flushes() const { return flushes_; }

 private:
  void sink_it_(const log_msg& message) override {
    if (const std::size_t dropped = pool_.overrun_counter(); dropped > dropped_) {
      write({message.time, message.source, message.logger_name, spdlog::level::warn,
             fmt::format("{} lines were dropped, as the log's file system fell behind",
                         dropped - std::exchange(dropped_, dropped))});
    }
    write(message);
    if (pool_.queue_size() == 0) file_.flush();
  }

  void flush_() override {
    file_.flush();
    ++flushes_;
  }

  void write(const log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    const Result<> written = file_.append({line.data(), line.size()});
    if (written || !std::exchange(reports_failure_, false)) return;
    write_user_line(
        fmt::format("{} cannot write its log: {}", message.logger_name, written.error().message));
  }

  LogFile file_;
  thread_pool& pool_;
  bool reports_failure_;
  std::size_t dropped_ = 0;
  std::atomic<std::uint64_t> flushes_ = 0;
};

// On NFS and FUSE each close() of a file waits for the server, and a child closes what it inherits
// while its parent waits. So the log's thread gets a descriptor table of its own, with only
// standard error in it. ThreadSanitizer would mistake equal numbers in the two tables for a race.
void unshare_descriptors() {
#ifndef FERRY_SANITIZED
  if (unshare(CLONE_FILES) != 0) return;
  dup2(STDERR_FILENO, STDIN_FILENO);
  dup2(STDERR_FILENO, STDOUT_FILENO);
  // Without close_range, closefrom() would list the main thread's table for ever.
  for (const auto& path :
       image::list_directory("/proc/thread-self/fd").value_or(image::FilePaths())) {
    const auto number = static_cast<int>(image::leading_number(path.filename().native()));
    if (number > STDERR_FILENO) close(number);
  }
#endif
}

// The pool's thread inherits its signal mask. It has closed its copies of the process's descriptors
// before this returns.
Result<std::shared_ptr<thread_pool>> start_pool() {
  const auto started = std::make_shared<std::promise<void>>();
  const std::future<void> ready = started->get_future();
  std::packaged_task<std::shared_ptr<thread_pool>()> make([started] {
    return std::make_shared<thread_pool>(queued_lines_max, 1, [started] {
      unshare_descriptors();
      started->set_value();
    });
  });
  start_thread_without_signals(std::ref(make)).join();
  auto pool = make.get_future().get();
  ready.wait();
  return pool;
}

struct Log {
  std::shared_ptr<thread_pool> pool;
  std::shared_ptr<FileSink> sink;
  std::shared_ptr<spdlog::async_logger> logger;
};

// Never destroyed: that would join a thread that may hang.
Log* the_log = nullptr;

void flush_log() {
  const std::uint64_t before = the_log->sink->count_flushes();
  the_log->logger->flush();
  const Instant deadline = Clock::now() + timeouts::log_flush;
  while (the_log->sink->count_flushes() == before && Clock::now() < deadline) {
    std::this_thread::sleep_for(timeouts::log_flush_poll_interval);
  }
}

// A name with a line break or an escape sequence in it must not forge a line.
void enqueue(LogLevel level, std::string_view text) {
  std::string line(text.substr(0, line_bytes_max));
  std::ranges::replace_if(line, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; }, '?');
  the_log->logger->log(spdlog_levels.at(static_cast<std::size_t>(level)), std::string_view(line));
  if (level == LogLevel::critical) flush_log();
}

}  // namespace

Result<LogOptions> read_log_options(const std::string& directory) {
  LogOptions options;
  std::error_code error;
  if (!directory.empty()) options.directory = std::filesystem::absolute(directory, error);
  if (error) return fail("bad --log-dir: {}", error.message());
  // "debug" adds detail; its cost was not measured. Off, since the log is bounded and ranks then
  // write to their standard error. Set it to trace a fault. See journal/logs.md.
  const char* name = std::getenv("FERRY_LOG");
  if (name == nullptr || *name == '\0') return options;
  const auto* found = std::ranges::find(level_names, name);
  if (found == level_names.end()) {
    return fail("FERRY_LOG takes debug, info, warning, error or off, not '{}'", name);
  }
  options.level = static_cast<LogLevel>(found - level_names.begin());
  return options;
}

Result<> Logging::start(const LogOptions& options, const std::string& name) {
  if (options.level == LogLevel::off) return {};
  const bool asked_for = !options.directory.empty();
  LogFile file(asked_for ? options.directory : agent::ferry_home() + "/logs", name, file_bytes_max);
  const auto pool = FERRY_TRY(catching(start_pool));
  const auto sink = std::make_shared<FileSink>(std::move(file), *pool, asked_for);
  sink->set_formatter(std::make_unique<spdlog::pattern_formatter>(
      "%Y-%m-%dT%H:%M:%S.%fZ %n[%P] %l: %v", spdlog::pattern_time_type::utc));
  const auto logger = std::make_shared<spdlog::async_logger>(
      name, sink, pool, spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(spdlog::level::debug);
  the_log = new Log{pool, sink, logger};
  set_log_sink(enqueue, options.level);
  has_started_ = true;
  return {};
}

Logging::~Logging() {
  if (has_started_) flush_log();
}

}  // namespace ferry::cli
