#include "admin/provisioning/deployment_directory.hpp"
#include "admin/provisioning/deployment_users.hpp"
#include "admin/rasctl/command.hpp"

namespace ras::rasctl {
namespace {

struct UserArguments {
  std::string deployment;
  std::string name;
  std::string role;
};

std::vector<User>::iterator get_user(UsersFile& file, const std::string& name) {
  const auto user = std::ranges::find(file.users, name, &User::name);
  if (user == file.users.end()) {
    throw InputError("user '{}' does not exist", name);
  }
  return user;
}

using NewSecrets = std::optional<UserSecrets>;

template <NewSecrets (*edit_users)(UsersFile&, const UserArguments&)>
void change_users(Session& session, const UserArguments& arguments) {
  const FileDescriptor lock = lock_deployment(arguments.deployment);
  UsersFile file = load_deployment_users(arguments.deployment);
  const NewSecrets secrets = edit_users(file, arguments);
  if (std::ranges::count(file.users, UserRole::engineer, &User::role) == 0) {
    throw InputError("'{}' is the last engineer", arguments.name);
  }
  session.change_deployment([&] { save_deployment_users(arguments.deployment, file); });
  Json result{{"user", arguments.name}};
  if (secrets) {
    result.update({{"password", secrets->password}, {"token", secrets->token}});
  }
  session.print_result(result, [&](const Json&) {
    if (secrets) {
      fmt::print("Password: {}\nToken:    {}\nThey are not shown again.\n", secrets->password,
                 secrets->token);
    }
    fmt::print("Copy users.toml to each controller; it applies at once.\n");
  });
}

void list_users(Session& session, const UserArguments& arguments) {
  Json users = Json::array();
  TextTable table({"USER", "ROLE"});
  for (const User& user : load_deployment_users(arguments.deployment).users) {
    users.push_back({{"user", user.name}, {"role", to_string(user.role)}});
    table.add_row({user.name, to_string(user.role)});
  }
  session.print_result(users, [&](const Json&) { table.print(); });
}

NewSecrets add_user(UsersFile& file, const UserArguments& arguments) {
  check_user_name(arguments.name);
  if (file.find_user(arguments.name) != nullptr) {
    throw InputError("user '{}' exists", arguments.name);
  }
  file.users.push_back({arguments.name, parse_user_role(arguments.role).value()});
  return reset_secrets(file.users.back());
}

NewSecrets remove_user(UsersFile& file, const UserArguments& arguments) {
  file.users.erase(get_user(file, arguments.name));
  return std::nullopt;
}

NewSecrets set_user_role(UsersFile& file, const UserArguments& arguments) {
  get_user(file, arguments.name)->role = parse_user_role(arguments.role).value();
  return std::nullopt;
}

NewSecrets reset_user(UsersFile& file, const UserArguments& arguments) {
  return reset_secrets(*get_user(file, arguments.name));
}

}  // namespace

void add_user_commands(CLI::App& app, Session& session) {
  CLI::App& group = add_group(app, "user", "Manage the accounts in a deployment directory");
  const auto add_user_command = [&](const char* name, const char* description,
                                    void (*run)(Session&, const UserArguments&), bool has_role) {
    auto [command, arguments] = add_command(group, name, description, session, run);
    add_deployment_option(command, arguments.deployment);
    if (run != list_users) {
      command.add_option("name", arguments.name)->required();
    }
    if (has_role) {
      command.add_option("role", arguments.role)
          ->check(CLI::IsMember({"viewer", "operator", "engineer"}))
          ->required();
    }
  };
  add_user_command("list", "List the users", list_users, false);
  add_user_command("add", "Add a user, with a random password and token", change_users<add_user>,
                   true);
  add_user_command("set-role", "Change a user's role", change_users<set_user_role>, true);
  add_user_command("reset", "Replace a user's password and token", change_users<reset_user>, false);
  add_user_command("remove", "Remove a user", change_users<remove_user>, false);
}

}  // namespace ras::rasctl
