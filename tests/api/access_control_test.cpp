#include "controller/api/access_control.hpp"

#include <gmock/gmock.h>

#include "admin/accounts/secrets.hpp"
#include "admin/provisioning/file_writer.hpp"
#include "controller/api/api_parameters.hpp"
#include "controller/api/request.hpp"
#include "tests/support/temporary_directory.hpp"

namespace ras::api {
namespace {

auto throws_status(int status) {
  return testing::Throws<HttpError>(testing::Property(&HttpError::get_status, status));
}

class Access : public testing::Test {
 protected:
  Access() {
    FileWriter::write(path, format_users_file(users));
    access.emplace(path);
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "users.toml";
  UsersFile users{generate_secret(32), {{"kim", UserRole::viewer}, {"lee", UserRole::engineer}}};
  UserSecrets secrets = reset_secrets(users.users[0]);
  std::optional<AccessControl> access;
  TimePoint now{1000h};
};

TEST_F(Access, SessionEndsAtItsExpiry) {
  const Credentials session{{}, access->log_in("kim", secrets.password, "a", now)};
  EXPECT_EQ(access->authenticate(session, now + ApiParameters::session_life - 1us).user, "kim");
  EXPECT_THAT([&] { access->authenticate(session, now + ApiParameters::session_life); },
              throws_status(http_status::unauthorized));
}

TEST_F(Access, AlteredCookieIsRefused) {
  const std::string cookie = access->log_in("kim", secrets.password, "a", now);
  for (const std::string& altered :
       {"lee" + cookie.substr(3), "kim:9" + cookie.substr(4), cookie + "0", std::string("kim")}) {
    EXPECT_THAT(
        [&] {
          access->authenticate({{}, altered}, now);
        },
        throws_status(http_status::unauthorized));
  }
}

TEST_F(Access, FailedLoginsBlockOneAddressForOneWindow) {
  for (std::uint32_t attempt = 0; attempt < AccessControl::max_login_failure_count; ++attempt) {
    EXPECT_THAT([&] { access->log_in("lee", "", "a", now); },
                throws_status(http_status::unauthorized));
  }
  EXPECT_THAT([&] { access->log_in("kim", secrets.password, "a", now); },
              throws_status(http_status::too_many_requests));
  EXPECT_NO_THROW(access->log_in("kim", secrets.password, "b", now));
  EXPECT_NO_THROW(access->log_in("kim", secrets.password, "a", now + ApiParameters::login_window));
}

TEST_F(Access, InvalidUsersFileLeavesThePreviousUsers) {
  FileWriter::write(path, "format = ");
  EXPECT_EQ(access->authenticate({secrets.token, {}}, now).role, UserRole::viewer);
}

TEST_F(Access, TicketYieldsItsSessionUntilItExpiresAndIsNoCookie) {
  const std::string cookie = access->log_in("kim", secrets.password, "a", now);
  const std::string ticket = access->issue_ticket(cookie, now);
  EXPECT_EQ(AccessControl(path).redeem_ticket(ticket, now + 1min), cookie);
  const auto is_refused = throws_status(http_status::unauthorized);
  EXPECT_THAT([&] { access->redeem_ticket(ticket, now + ApiParameters::ticket_life); }, is_refused);
  for (const std::string& altered : {"lee" + ticket.substr(3), cookie, std::string("kim")}) {
    EXPECT_THAT([&] { access->redeem_ticket(altered, now); }, is_refused);
  }
  const Credentials ticket_as_cookie{{}, ticket};
  EXPECT_THAT([&] { access->authenticate(ticket_as_cookie, now); }, is_refused);
}

}  // namespace
}  // namespace ras::api
