"""Shows a page in Qt WebEngine, which Debian builds from an old Chromium that Playwright cannot drive.

Usage: qt_browser.py PyQt5|PyQt6 URL

Each line of the standard input is a JSON command: {"script": SOURCE}, {"size": [WIDTH, HEIGHT]} or {"screenshot": PATH}.
Each gets one line of JSON with the script's value and the page's uncaught exceptions.
"""

import importlib
import json
import sys

core, widgets, engine_core, engine_widgets = (
    importlib.import_module(f"{sys.argv[1]}.{name}")
    for name in ("QtCore", "QtWidgets", "QtWebEngineCore", "QtWebEngineWidgets")
)
errors = []


class Page(getattr(engine_core, "QWebEnginePage", None) or engine_widgets.QWebEnginePage):
    def javaScriptConsoleMessage(self, level, message, line, source):
        if message.startswith("Uncaught"):
            errors.append(message)


def write_reply(value=None):
    print(json.dumps({"value": value, "errors": errors}), flush=True)


def run_command():
    line = sys.stdin.readline()
    if not line:
        return application.quit()
    command = json.loads(line)
    if "script" in command:
        return page.runJavaScript(command["script"], write_reply)
    if "size" in command:
        view.resize(*command["size"])
    else:
        view.grab().save(command["screenshot"])
    write_reply()


application = widgets.QApplication(["qt_browser"])
view = engine_widgets.QWebEngineView()
page = Page(view)
view.setPage(page)
view.show()
notifier = core.QSocketNotifier(0, core.QSocketNotifier.Type.Read)
notifier.setEnabled(False)
notifier.activated.connect(run_command)
# A script that runs before the first document exists gets no reply.
page.loadFinished.connect(lambda: notifier.setEnabled(True))
page.load(core.QUrl(sys.argv[2]))
application.exec()
