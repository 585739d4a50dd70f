//! Recognizes a month's name with a day or a year, such as `Mar-27`. Only the name tells it from `AMR-27`.

use super::compose_text;

/// Each prefix of three or more letters counts too. A line has the names that the earlier ones lack.
const MONTH_NAMES: &str = "january february march april may june july august september october november december \
    januar jänner februar märz mrz mai juni juli oktober dezember \
    janvier février fevrier mars avril juin juillet août aout septembre octobre novembre décembre decembre \
    enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre \
    gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre \
    janeiro fevereiro março maio junho julho setembro outubro novembro dezembro \
    januari februari maart mrt mei augustus maj marts augusti desember \
    styczeń stycznia luty lutego marzec marca kwiecień kwietnia maja czerwiec czerwca lipiec lipca sierpień \
    sierpnia wrzesień września październik października listopada grudzień grudnia \
    leden únor březen duben květen červenec čvn čvc srpen září říjen prosinec \
    január február március április május június július augusztus szeptember október \
    ianuarie februarie martie aprilie iunie iulie septembrie octombrie noiembrie decembrie \
    tammikuu helmikuu maaliskuu huhtikuu toukokuu kesäkuu heinäkuu elokuu syyskuu lokakuu marraskuu joulukuu \
    ocak şubat nisan mayıs haziran temmuz ağustos eylül ekim kasım aralık \
    январь января февраль февраля марта апрель апреля май мая июнь июня июль июля августа сентябрь сентября \
    октябрь октября ноябрь ноября декабрь декабря";

/// Abbreviations that are also words of model names. They count only as spreadsheets write them: `gen-27`.
const AMBIGUOUS_NAMES: [&str; 8] = ["gen", "set", "out", "pro", "led", "mag", "lok", "list"];

/// Returns whether `cell` has only a month and one number of up to two digits.
pub(super) fn is_month_with_number(cell: &str) -> bool {
    let text = compose_text(cell);
    let split_runs = |is_member: fn(char) -> bool| {
        let runs = text.split(|character| !is_member(character));
        Vec::from_iter(runs.filter(|run| !run.is_empty()))
    };
    let (numbers, mut words) = (
        split_runs(char::is_numeric),
        split_runs(char::is_alphabetic),
    );
    words.retain(|word| !matches!(*word, "de" | "of" | "st" | "nd" | "rd" | "th"));
    match (&numbers[..], &words[..]) {
        ([number], [word]) if number.chars().count() <= 2 && word.chars().count() >= 3 => {
            let name = word.to_lowercase();
            (MONTH_NAMES.split(' ')).any(|month| month.starts_with(&name))
                && (!AMBIGUOUS_NAMES.contains(&name.as_str())
                    || name == *word && text.contains(['-', '/', '.']))
        }
        // Chinese, Japanese and Korean number their months.
        ([_, _], ["年", "月"] | ["月", "日"] | ["년", "월"] | ["월", "일"]) => true,
        _ => false,
    }
}
