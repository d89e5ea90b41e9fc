#include "cli/history/event_log.h"

#include <fcntl.h>

#include "base/log.h"
#include "base/text.h"
#include "base/timeouts/job.h"
#include "base/timeouts/network.h"
#include "cli/history/entry.h"

namespace ferry::cli {

constexpr std::size_t obstacles_max = 32;

Result<EventLog> EventLog::open(const std::string& path) {
  EventLog log;
  if (!path.empty()) log.file_ = FERRY_TRY(open_file(path, O_WRONLY | O_CREAT | O_APPEND, 0666));
  return log;
}

void EventLog::begin(net::Loop& loop, const protocol::JobSpec& spec) {
  if (file_) {
    const auto append = [file = std::make_shared<Fd>(std::move(file_))](ByteView line) {
      Result<> written = *file ? write_all(file->get(), line) : Result<>();
      if (!written) file->reset();
      return written;
    };
    writer_ = std::make_unique<QueuedWriter>(loop, append, [](const Error& error) {
      say("the event log ends here, and the job goes on: {}", error.message);
    });
  }
  job_ = spec.name;
  nodes_ = spec.nodes;
  write(to_line(make_entry(job_, unix_time(), "attached")));
}

void EventLog::add(const protocol::history::Event& event) {
  const Json entry = make_entry(job_, nodes_, event);
  write(to_line(entry));
  const auto* note = std::get_if<protocol::history::Note>(&event.content);
  if (note == nullptr || !note->unasked) return;
  if (note->kind == protocol::history::Note::Kind::fallback) {
    if (Clock::now() < next_fallback_line_) return;
    next_fallback_line_ = Clock::now() + timeouts::rdma_warning_interval;
    say("{} (no message is lost; `ferry history` lists all such nodes)", describe_entry(entry));
  } else if (note->kind == protocol::history::Note::Kind::local_files) {
    if (std::exchange(has_told_local_files_, true)) return;
    say("{}; --same-everywhere DIR leaves out what every node has, or the job does not use, "
        "and makes it read-only",
        describe_entry(entry));
  } else if (note->kind == protocol::history::Note::Kind::long_drain) {
    if (std::exchange(has_told_long_drain_, true)) return;
    say("{} (`ferry status` shows every node's time; give the true notice, or use more nodes)",
        describe_entry(entry));
  } else if (note->kind != protocol::history::Note::Kind::unmovable) {
    say("{}", describe_entry(entry));
  } else if (obstacles_.size() < obstacles_max &&
             obstacles_.insert(without_digits(note->text)).second) {
    say("{} (`ferry status` lists all such ranks)", describe_entry(entry));
  }
}

void EventLog::end(const protocol::JobExit& job_exit) {
  Json entry = make_entry(job_, unix_time(), "ended");
  entry["exit_status"] = job_exit.exit_status;
  entry["text"] = fmt::format("status {}{}{}", job_exit.exit_status,
                              job_exit.reason.empty() ? "" : ": ", job_exit.reason);
  write(to_line(entry));
}

void EventLog::write(std::string_view line) {
  if (writer_) writer_->write(std::string(line));
}

void EventLog::flush(net::Loop& loop) {
  net::Timer notice(loop);
  notice.after(timeouts::first_wait_notice, [] { say("waiting to write the event log"); });
  if (writer_ && !writer_->flush()) say("the event log lacks its last lines");
}

void EventLog::hurry() {
  if (writer_) writer_->hurry();
}

}  // namespace ferry::cli
