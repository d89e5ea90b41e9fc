// For a dry run: finds out whether the files of exited ranks would fail the drain, and hands
// nothing over.
#pragma once

#include "agent/moves/exited_rank.h"

namespace ferry::agent {

class ExitedFilesTrial {
 public:
  explicit ExitedFilesTrial(MoveContext& move_context)
      : move_context_(move_context),
        files_(move_context, /*is_dry_run=*/true),
        poll_(move_context.context.loop) {}

  // What it waits for, or an empty text if the files are no obstacle.
  Result<std::string> advance(const AcceptedLosses& accepted);

 private:
  void dial(const std::vector<protocol::NodeView>& nodes);
  void ask(std::unique_ptr<Stream> stream);
  void finish(Result<> outcome);

  MoveContext& move_context_;
  ExitedFiles files_;
  bool has_asked_ = false;
  std::optional<Result<>> outcome_;
  net::Pending dial_;
  std::optional<StreamTask> stream_task_;
  net::Timer poll_;
  std::shared_ptr<ExitedFilesTrial*> alive_ = std::make_shared<ExitedFilesTrial*>(this);
};

}  // namespace ferry::agent
