// Lets a thread that must not block hand its messages for the user to somebody else.
#pragma once

#include <string>

namespace ferry {

class UserLineTaker {
 public:
  virtual void take(std::string text) = 0;  // as it is to be written to standard error

 protected:
  ~UserLineTaker() = default;
};

// For the calling thread only. With nullptr, it writes its messages itself again.
void divert_user_lines(UserLineTaker* taker);

}  // namespace ferry
