-- Tells haproxy.cfg which caches listen, and closes the connections of one that has died or frozen.
--
-- HAProxy's own checks fail by a timeout, which a balancer that is short of processor time causes too. And
-- it can close a server's connections only for every failure alike, a single dial included. So this keeps a
-- connection to each cache, which no queue of new dials delays, and measures its silence in the others' answers.

local PERIOD_MS = 250
local REDIAL_MS = 25
-- A cache is silent if another has answered this many times since it was asked, which takes 2 s.
local ANSWERS_OF_ANOTHER = 8
-- While no other answers, its clients have nowhere to go, so it gets 8 s.
local PERIODS_ALONE = 32
-- A cache closes a connection that has shown no certificate after 10 s.
local QUESTIONS_FOR_EACH_CONNECTION = 20
local TIMEOUT_SECONDS = 12
-- Linux repeats a dial ever more slowly, so a machine that returns is found sooner by a new one.
local REDIAL_TIMEOUT_SECONDS = 1

local caches = {}

-- After a reload, the old process must be able to exit once its last client has left.
local function is_finished()
    local process = core.get_info()
    return process.Stopping == 1 and process.CurrConns == 0
end

local function set_listening(cache, listens)
    if listens and not cache.listens then
        cache.server:set_ready()
    elseif cache.listens and not listens then
        cache.server:set_maint()
    end
    cache.listens = listens
end

local function is_answered(socket)
    local line = socket:send("HEAD /livez HTTP/1.1\r\nHost: cache\r\n\r\n")
    while line and line ~= "" do
        line = socket:receive("*l")
    end
    return line ~= nil
end

local function start_waiting(cache)
    cache.wait = { periods = 0, answers = {} }
    for _, other in pairs(caches) do
        cache.wait.answers[other] = other.answers
    end
end

local function keep_asking(cache, socket)
    for question = 1, QUESTIONS_FOR_EACH_CONNECTION do
        -- The first may lie behind a storm of dials, so its delay says nothing.
        if question > 1 then
            core.msleep(PERIOD_MS)
            start_waiting(cache)
        end
        local has_answered = is_answered(socket)
        cache.wait = nil
        if not has_answered then
            return core.msleep(REDIAL_MS)
        end
        cache.answers, cache.is_silent = cache.answers + 1, false
        set_listening(cache, true)
    end
end

local function probe(cache)
    while not is_finished() do
        local socket = core.tcp()
        socket:settimeout(cache.listens and TIMEOUT_SECONDS or REDIAL_TIMEOUT_SECONDS)
        if socket:connect(cache.server:get_addr()) then
            -- A frozen cache's kernel still accepts connections.
            set_listening(cache, not cache.is_silent)
            socket:settimeout(TIMEOUT_SECONDS)
            keep_asking(cache, socket)
        else
            set_listening(cache, false)
            core.msleep(REDIAL_MS)
        end
        socket:close()
    end
end

local function has_waited_too_long(wait)
    for other, answers in pairs(wait.answers) do
        if other.answers - answers >= ANSWERS_OF_ANOTHER then
            return true
        end
    end
    return wait.periods >= PERIODS_ALONE
end

local function close_connections(name, cache)
    core.Warning(name .. " does not answer, so its clients' connections are closed")
    cache.wait, cache.is_silent = nil, true
    set_listening(cache, false)
    for _, server_name in ipairs({ name, "starting-" .. name }) do
        local server = core.backends.caches.servers[server_name]
        -- Otherwise its clients could return to it before its checks have timed out.
        server:check_force_down()
        server:shut_sess()
    end
end

local function watch_silences()
    while not is_finished() do
        core.msleep(PERIOD_MS)
        for name, cache in pairs(caches) do
            if cache.wait then
                cache.wait.periods = cache.wait.periods + 1
                if has_waited_too_long(cache.wait) then
                    close_connections(name, cache)
                end
            end
        end
    end
end

core.register_init(function()
    for name, server in pairs(core.backends.listening.servers) do
        local cache = { server = server, listens = false, is_silent = false, answers = 0 }
        caches[name] = cache
        core.register_task(function() probe(cache) end)
    end
    core.register_task(watch_silences)
end)
